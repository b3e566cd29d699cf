# A directory of over 64 KiB disconnected every relay

**Found by** an independent tester of the operator's tools.

**Symptom.** From about 650 bridges on, every relay's poll hung after a publish, and the pool stayed empty.

**Cause.** The front's HTTP/2 client raised the connection's window but not that of its streams, so a broker's reply stopped at 65,535 bytes.

**Fix.** It sends `SETTINGS_INITIAL_WINDOW_SIZE`. The size of a reply was already limited where it is read.

**Test.** `TestLargestReplyPassesTheStreamWindow`.

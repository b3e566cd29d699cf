# A reader below 400 B/s was reset after its sender's abort

**Found by** an independent test of the core.

**Symptom.** A reader that took 200 bytes every second got 130 kB of 1 MB, and a reset after six minutes.

**Cause.** Its kernel reopens the window in steps of 128 KiB, so it showed no progress within the splice's five minutes.

**Fix.** The wait is 20 minutes, as it already was after a clean close. A bridge that is short of memory still takes back the unread bytes of a session above its share after five.

**Cost.** The peer of an aborted sender that never reads again looks the same from its socket. It gets its reset after 20 minutes, or a few more while the remaining bytes move into its send queue.

**Test.** `TestLimitsOfTheWaitForAReader`, `TestUnreadBytesOfAFailedStreamYieldToAFullNode`.

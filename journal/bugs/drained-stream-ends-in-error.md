# `Drain`, `Conn.Close` and `Client.Close` gave the destination an error

**Found by** an independent test of the Go API.

**Symptom.** The destination got every byte and then a reset in place of EOF, 11 times in 20.

**Cause.** `Client.Close` ended the session while the FIN that `Conn.Close` had queued was unacknowledged.

**Fix.** `Client.Close` waits up to 3 s for the FINs of drained streams.

**Test.** `TestDrainedStreamEndsCleanlyWhenItsSessionCloses`.

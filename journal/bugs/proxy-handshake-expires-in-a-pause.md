# A suspended client reset a request that had arrived in time

**Found by** the promise check `client-outages`, on an overloaded host.

**Symptom.** A `CONNECT` that began as the client was paused for 58 s got a reset 2 ms after the pause.

**Cause.** This is inferred from those times. The proxy set its deadline of 30 s when it accepted the connection, and was stopped before its read. Go fails a read whose deadline has passed, even if data waits.

**Fix.** A timer sets a deadline of 5 s after 25 s, so those 5 s begin only when the process runs.

**Test.** `TestHandshakeDeadlineIsSetOnlyForItsLastSeconds`.

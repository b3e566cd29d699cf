# The scale harness dropped every delayed packet

**Found by** CI.

**Symptom.** In `TestSmallRunOnOneHostKeepsThePromises` no relay learned its class and no client got a relay, in 2 runs of 2. It was not load.

**Cause.** Since [the fix for stalled interfaces](stalled-interface.md), each send sets a write deadline of 2 ms. The harness's socket promised to
ignore deadlines, but passed this one to the real socket, which it writes to only after the link's delay of 5 ms or more. Real hosts were not affected.

**Fix.** The harness's socket ignores the write deadline. The test then passed 3 runs of 3, side by side.

**Test.** `TestWriteDeadlineDoesNotDropADelayedPacket`.

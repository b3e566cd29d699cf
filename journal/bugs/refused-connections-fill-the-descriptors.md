# Refused connections took the descriptors of users' streams

**Found by** an independent tester of [the fix that keeps them open](starved-bridge-serves-abandoned-dials.md).

**Symptom.** An idle bridge with 2,000 open files paused for 5 s, and 1,500 connections arrived meanwhile. It kept 1,010 of them open, and reported a load of 85%. Of a client's 200 opens, 137 failed with "resource limit reached", in two runs of two.

**Cause.** A refused connection stayed open until 70% of the descriptors were in use, which is also where sessions with 64 streams are refused. Connections without a token were meant to take an eighth.

**Fix.** Refused connections stay open only up to the limit of those without a token, and only below half of the descriptors and memory. The same case keeps 188 open, and no open fails.

**Cost.** A bridge that is over half full closes refused connections at once, so their relays dial again sooner.

**Test.** `TestRefusedConnectionsLeaveDescriptorsForStreams`.

# Short pauses of a bridge or its link were taken for an overload

**Found by** an independent tester of daily use.

**Symptom.** A link without a limit held its packets for 0.5 s in every 3 s. Eight downloads fell to 2-18 kB/s, where a plain proxy kept 121, and a new user was refused for 58 s.
An idle bridge that was stopped for 50-500 ms, 35% of the time, refused every new user.

**Cause.** Once the link counted as congested, every single delayed sample cut the share and lowered its ceiling, and regaining a cut took longer than the next pause.
The CPU counted as short if timers were late by 40 ms on average, whatever the demand.

**Fix.** A sample in which no relay has acknowledged anything for 150 ms is a pause, since a full link delivers all the time. Every cut needs two congested samples in a row.
The CPU is short only if two thirds of a second's probes find work that has waited 40 ms in the event loop. A late timer without such work is no demand.

| Step (cumulative), pauses of 0.5 s in 3 s | Median user, kB/s | Plain proxy | Least share, B/s |
|---|---|---|---|
| Before (the tester's runs) | 2-18 | 120-125 | 1,500-4,441 |
| References contradict the delay after a pause ([the other bug](relay-queues-overload-bridge.md)) | 69 | 121 | 14,297 |
| Pauses are skipped, and cuts need two samples | 104 | 121 | no overload |

Pauses of 0.25 s in 2 s then gave 119 kB/s against 132. On the idle bridge a launch and a fetch took 1.3-2.0 s.

In `congested-bridge`, shortened to 60 s, seeds 1 to 3 gave a chat p99 of 0.9, 1.2 and 1.0 s, against 1.2, 1.0 and 0.9 s before. The longest waits were 4.3, 3.1 and 4.1 s, against 3.7, 4.0 and 3.4 s. At most 2% of packets were late.

**Wrong guess.** I took the delay after a pause for the only false signal. A trace showed that the overload began in the pause itself: TCP's tail loss probes looked like 35% of loss.

**Cost.** A cut after a probe of the share comes one sample later, about 0.1 s. A stop of the process for a second or more is still announced for 5 s, since its clients are then about to replace their relays.

**Test.** `TestRepeatedPausesOfTheLinkNeitherStartNorProlongAnOverload`, `TestPausesOfAnIdleNodeAreNoBacklog`.

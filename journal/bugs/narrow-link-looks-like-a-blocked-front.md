# A narrow link's queue looked like a blocked front

**Found by** an independent tester of [the handling of blocked fronts](../blocked-fronts.md), before its release.

**Symptom.** With four healthy fronts, a launch on a narrow link made four handshakes and took up to half as long again. Two of 16 users with a narrow uplink had no reply to an offer within 10 s.

| Mean time to the first byte; two seeds, 16 users each | Before the parallel dials | With them | Fixed |
|---|---|---|---|
| 24 kbit/s in both directions | 13.1, 12.5 s | 17.5, 16.5 s | 13.0, 13.0 s |
| 10 to 24 kbit/s up | 10.8, 10.6 s | 16.9, 15.5 s | 11.7, 11.8 s |
| 32 to 64 kbit/s up, 64 down | 5.6, 4.9 s | 6.1, 5.3 s | 5.9, 5.1 s |

The links had delays of 50 to 300 ms, queues of 1 to 8 s and 1% loss. Under 0.1% of the packets were late.

**Cause.** A SYN, a ClientHello or a request waited behind the client's own packets for longer than its timeout. The three further ClientHellos then filled the queue, and caused the next silence.
Only a session can show that an uplink is throttled, so that exception did not apply at a launch.

**Fix.** A queue keeps the order of packets. So if it is the cause, the silence ends before the SYNs of the further dials are answered, and those then withhold their ClientHellos.
Longer timeouts were not tried, since they would delay every user behind a real block.

**Cost.** If a front answers late and is then blocked, the others start up to one stagger later, which is 1 to 3 s. No ClientHello was withheld in 60 launches of `bench/fronts/launch.yaml`.

**Still open.** A narrow uplink's mean is 1 s above the earlier one. Its longest launch took 18 and 31 s, against 20 and 19 s.

**Tests.** `TestSilenceThatEndsFirstCausesNoFurtherClientHellos` and `TestFrontThatAnswersLateAndThenFailsDoesNotHoldUpTheOthers`.

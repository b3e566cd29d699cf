# A narrow link's queue looked like a blocked front

**Found by** an independent tester of [the handling of blocked fronts](../blocked-fronts.md), before its release.

**Symptom.** With four healthy fronts, a launch on a narrow link made four handshakes and took up to half as long again. Two of 16 users with a narrow uplink had no reply to an offer within 10 s.

| Mean time to the first byte; two seeds, 16 users each | Before the parallel dials | With them | Fixed |
|---|---|---|---|
| 24 kbit/s in both directions | 13.1, 12.5 s | 17.5, 16.5 s | 14.6, 13.5 s |
| 10 to 24 kbit/s up | 10.8, 10.6 s | 16.9, 15.5 s | 10.9, 11.4 s |
| 32 to 64 kbit/s up, 64 down | 5.6, 4.9 s | 6.1, 5.3 s | 5.9, 5.3 s |

The links had delays of 50 to 300 ms, queues of 1 to 8 s and 1% loss. Under 0.1% of the packets were late.

**Cause.** A SYN, a ClientHello or a request waited behind the client's own packets for longer than its timeout. The three further ClientHellos then filled the queue, and caused the next silence.
Only a session can show that an uplink is throttled, so that exception did not apply at a launch.

**Fix.** A queue keeps the order of packets. So if it is the cause, the silence ends before the SYNs of the further dials are answered, and those then withhold their ClientHellos.
Longer timeouts were not tried, since they would delay every user behind a real block.

The rule applies only until the first reply. Applied always, it gave 13.0 s in the first row, but `bench/fronts/udp-cut.yaml` had longest stalls of 6.6, 4.1 and 7.9 s against 5.2, 4.9 and 4.9 s.

**Cost.** If a front answers late and is then blocked, the others start up to one stagger later, which is 1 to 3 s. No ClientHello was withheld in 60 launches of `bench/fronts/launch.yaml`.

**Still open.** The mean at 24 kbit/s is still 1 to 1.5 s above the earlier one, and the longest launches are 3 to 4.5 s longer.

**Tests.** `TestSilenceThatEndsFirstCausesNoFurtherClientHellos` and `TestFrontThatAnswersLateAndThenFailsDoesNotHoldUpTheOthers`.

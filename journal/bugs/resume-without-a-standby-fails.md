# Open: without a standby, some resumes fail within the 60 s

**Found by** independent testers of the core. The standby had hidden these cases, and their tests ran only with it. It can be off, blocked or out of budget.

| Case | Result on 0.4.0 | Earlier report | Test, expected to fail |
|---|---|---|---|
| A NAT with random ports, no free open relay, and an outage in which the relays leave | 4 of 4 broke after 55 s, and 0 of 3 after 45 s. Once a paced attempt failed after 52 s with no outage | [Paced resumes](paced-resume-too-slow.md) | `TestPacedClientWithoutAStandbyResumesAfterALongOutage` |
| A token that a revocation has voided, a full pool, and a bridge's pause | A pause of 12 s broke 2 of 4 | [Irreplaceable matches](pause-loses-irreplaceable-match.md) | `TestMatchWithAVoidTokenAndNoStandbyOutlastsAPauseInAFullPool` |
| The owner and the brokers are partitioned, and the only relay leaves after the client has released its spare | Not run again | [Spares without feedback](spares-kept-without-feedback.md) | `TestClientWithoutAStandbySurvivesARelayLossWhileTheBrokersArePartitioned` |
| A relay ends its carrier during the client's outage, and a newcomer takes the slot | An outage of 48 s broke 8 streams of 12 users on 12 slots | | None of its own. The second test has the same end: the freed slot goes to another session |

**Cause.** Each client loses or gives up a match that it cannot replace in the time left. No slot is reserved for a resume, and port guessing takes about 30 s.

**Not tried.** A lease that keeps a slot for its session through the resume window, and a refusal that says whether the owner is lost. The earlier reports have the options that failed.

# After an outage the recovery budget left a client with one relay and no other route

**Found by** an independent tester of [the budget](../recovery-budget.md), before its release.

**Symptom.** After an outage of 12 s, a client requested neither a standby nor a spare for up to 70 s, also on a link of its own. All six chats broke in each case, and none with 0.4.0 or without the outage:

1. The fronts were blocked. One of two relays left during the outage, and the other 15 s after it.
2. The fronts were blocked 5 s after the outage, and the only relay left 15 s later.

**Cause.** The budget took every outage for that of a congested shared link. Behind blocked fronts only a working relay can carry the next offer, so a spare is no mere precaution.

**Fix.** A relay that stays silent for 6 s beside a working one clears the budget. So does a link that shows neither 75 ms of queue nor a loss for the client's own random delay of 3 to 18 s. No chat breaks in either case.

**Options** for the second rule. 200 chats shared 1 Mbit/s, which was cut for 10 s.

| The budget is cleared after | Queue of 0.5 s | Queue of 0.05 s |
|---|---|---|
| Never (before) | Recovers | Recovers in 2 runs. A third collapsed before the cut, and one with 0.1 s collapsed 40 s after it |
| 3 s without a queue | Recovers | Collapses; 18 streams break |
| 3 to 9 s without a queue, restarted by a loss | Not run | Collapses in 2 of 2 runs; 12 break in each |
| 3 to 18 s without a queue or any loss (chosen) | Recovers | Recovers in 2 of 2 runs; one was offered 2 Mbit/s for 20 s |

Clearing the budget at the release of a lost relay did nothing: the release waits for a broker's answer, which waits for the budget.

**What remains.** A block that starts within 18 s of an outage is noticed late, and within 70 s on a lossy or congested link. A shared link with a short queue can collapse with or without this change.

**Test.** `TestSpareThatLeavesInAnOutageIsReplacedOnACongestedLink`, `TestBlockOfTheFrontsIsNoticedAfterAnOutageOfAnUncongestedLink`, `TestLossAfterAnOutageKeepsTheRecoveryBudget`.
`TestUsersOfOneLinkSpreadTheirAttemptsAfterAnOutage` now models the link's queue, and keeps its bound.
`TestBlockOfTheFrontsIsNoticedAfterAnOutageOfACongestedLink` is expected to fail.

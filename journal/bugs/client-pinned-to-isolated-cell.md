# A client was pinned to an isolated cell

**Found by** an independent tester of matching and signaling.

**Symptom.** The links between two cells failed, and both fronts reached all brokers. A user's cell had no relay for it. Its resume was refused 90 times, and its chat broke with 24 slots free in the other cell.

**Cause.** The client changed fronts, but every front selects the cell by the prefix.

**Fix.** A broker's queue status names the cells that it does not hear. A front that does reach one of them selects by the offer tag, so each new offer draws its cell, and its queries and withdrawal follow it.
The user now has a relay after 1.7 s. A cell that has failed is unreachable for the front too, and changes nothing.

An attempt number in the claim was not built. A resume's claim has no room, and a client could choose its cell, and so multiply its budgets, at any time.

**Cost.** In a partition, an offer from the side with relays can go to the other, and is repeated after its hint. A prefix then has the budgets of every cell.

**Still open.** Offers inside a session and over DNS go to one cell, since bridges and gateways get no queue status. On the virtual clock 14 to 22 of 32 sessions reached the one idle relay in 20 offers.
`TestOffersOverLinksReachEveryCellInAPartition` is expected to fail. No fix was tried.

**Test.** `TestOffersOfOnePrefixReachEveryCellOnlyInAPartition`, `TestStatusNamesTheCellsWithoutALiveNode`.

# One crowded prefix took every floor, and the chats of other prefixes broke

**Found by** an independent tester of the [fix for small shares](small-standby-share-delivers-nothing.md), which caused it.

**Symptom.** A front with `standby.max_mbit = 0.12` has 20 floors. When 28 users of one /24 downloaded through it, four users in other prefixes, who only chatted, all broke after 63 s.
On 0.4.0 they had waited 0.7 s at most. It takes 167 busy carriers for each Mbit/s, or a quarter of that while the month's pace lowers the rate.

**Cause.** Floors were paid in the order of the list of debtors. A busy flow never leaves that list, and a sparse one joins at its end each time, so the sparse flow was starved.
A starved flow stayed in the list with its debt after it was closed. It renewed the shortage at every tick, and the shortage refused every prefix.
The test of equal shares had been cut from 100 flows to 25, and no other had a sparse flow beside a shortage of floors.

**Fix.** While a flow lacks its floor, the debtors are sorted: the first flow of every prefix precedes the second of any. Within a prefix the sparse flows go first, and the closed ones last.
A shortage refuses only the prefixes that have a flow without its floor. It refuses all only if some prefix has no floor at all.

| Build | Chats of other prefixes that broke, of 4 | Sessions of the crowd that broke, of 28 |
|---|---|---|
| 0.4.0 | 0 | 27 |
| Floors in the list's order | 4 | 8 |
| Sorted floors | 0 | 12 |

**Rejected without a trial.** Sorting by a prefix's count of flows would punish a mobile carrier for its idle precautions. With closed flows first, each would displace an open one, which is then closed too.

**Cost.** A sort of the debtors at each tick of a shortage. A download in another prefix still gets only its floor while a crowd's floors fill the rate.

**Tests.** `TestShortageOfFloorsStarvesOnlyBusyFlowsOfTheLargestPrefix`, `TestShortageOfFloorsAmongSingleFlowsRefusesEveryPrefix`. `TestFloorsOfACrowdedPrefixPrecedeTheSharesOfOthers` has the workload of 100 flows again.

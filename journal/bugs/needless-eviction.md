# Paced carriers were evicted although no user needed their slots

**Found by** an independent test of [eviction](paced-resume-too-slow.md). Eight paced clients lost their links; two returned after 40 s, and six after 52 s.
The first two recovered on their own carriers, but their resumes evicted the others: 8 of 16 chats broke. With 16 slots free, two arriving users
evicted 6 of 12 carriers. Requests for spares evicted too.

**Cause.** Brokers could not tell a stalled slot from a free one. A declined offer went on to up to four relays, and each ended its carriers 4 s later, whether
or not the client asked again.

**Fix.** The optional poll field `NeedsEviction` makes the slot a last resort, which no spare gets. Only a second offer, 4-10 s after the decline, evicts.
Brokers of 0.2.0 ignore the field. A second test measured:

| Load average 70-240 on 32 cores | Broken chats before | After |
|---|---|---|
| Two clients return 12 s before six others | 5 of 8 | 1 of 24 |
| Address change in a full pool, random ports | 2 of 24 | 2 of 24 |
| The same with port blocks and users waiting | 0 of 24 | 0 of 24 |
| The same without waiting users, with half the brokers and relays of 0.2.0 | 4 of 12 | 5 of 12 |

**Cost.** A relay can decline more often. Three users who each asked for 3 s, 12 s apart, demoted one, and a fourth then waited 16 s. Such a relay gets only
resumes for 20 s, and is then a last resort until its next success.

**Still open.** A relay cannot tell whether the second offer's client still waits. The one break in the first row came from an offer that reached the relay after its
client had given it up. The known issue on random ports covers this, and the address changes.

**Tests.** `TestOfferThatIsNotRepeatedEvictsNoCarrier`, `TestCarrierThatRecoversBeforeTheSecondOfferIsNotEvicted`, `TestSlotThatNeedsEvictionIsUsedLastAndNeverForASpare`.

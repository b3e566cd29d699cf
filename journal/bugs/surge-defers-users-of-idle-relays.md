# A surge deferred users whose relays were idle

**Found by** an independent tester of matching and signaling.

**Symptom.** With 2,000 port-restricted waiters, an open client was told to wait 1,440 minutes, and deferred for a whole run of 60 s, while a symmetric relay that no waiter could use was idle.

**Cause.** The queue status described only the largest group, and a front knew nothing of a client's class.

**Fix.** The status names the groups with more free slots than waiters, and the claim those that the client can use. A front passes an offer if they overlap.

That alone left a wait of 20 s, in two runs. The first offer had gone out as port-restricted, 50 ms before the probe found the client open. A client now repeats after 1 s an offer
that was deferred for such a class, and got its relay after 1.8 s. If the probe's result comes after the deferral, it still waits for the hint.

Passing as many offers as there are idle slots was not built. Most would come from clients that cannot use them, and each of those would stay in the brokers' queue.

**Cost.** A front sees a new session's NAT class and address families. A client that is already deferred still waits for its hint.

**Test.** `TestOnlyAGroupWithMoreFreeSlotsThanWaitersIsIdle`, `TestClientThatCanUseAnIdleGroupIsNotDeferred`, `TestDeferralForAnOutdatedClassIsNotFollowed`.

# A half-used shared uplink never recovers from a cut of 10 s

**Found by** an independent tester of the whole system past its limits, in 0.4.0. It is fixed.

**Symptom.** 200 chat users shared an uplink of 1 Mbit/s and used 0.46 of it. After a cut of 10 s they offered it 4.7 to 6.0 Mbit/s for as long as the run lasted. In four runs 11 to 28 streams broke, and a third of the chats were stalled at any time.

**Cause.** Recovery traffic had no congestion control. At the link's return each client completed a dial, an offer and a standby, and many took their own outage for a fault of the owner and redialed their only relay.
The resulting loss made more paths late, which started the same remedies again.

**Fix.** [One budget](../recovery-budget.md) spaces a client's attempts by how long nothing was acknowledged, and the return of an old relay cancels those in progress. That page has the options that failed.

The same mistake loaded an overloaded bridge. The users of a crashed one asked for a relay every 11 s on behalf of their lost sessions, which took a quarter of a survivor's CPU. They now ask three times.

**Cost.** After an outage of over 3 s, a client is without its standby and a new spare for up to 70 s. A relay loss in that time costs up to 3 s and a dial more.
If the relay left during the outage, the replacement comes up to 1 s later.

**Tests.** `TestUsersOfOneLinkSpreadTheirAttemptsAfterAnOutage`, `TestRelayLossAfterAnOutageDoesNotWaitForTheBudget`, `TestRelayThatLeavesDuringAnOutageIsReplacedAtItsEnd`,
`TestClientAddsFewPacketsToTheQueueAfterAnOutage`, `TestCancelDialsEndsADialThatHasOutlivedItsRequest`, `TestCrashedOwnerCostsAnOverloadedBridgeFewHandshakes`.

**Still open.** An independent tester cut the link for 35 s: 6 and 8 of 200 chats broke, in one run each of two builds. With queues of 0.05 and 0.1 s, 2 of 4 runs on busy cores collapsed, and 0 of 2 on a later build.
The budget does not slow a client without a live relay. `TestUsersWithoutARelaySpreadTheirAttemptsOnACongestedLink` shows that, and is expected to fail. That it also causes those two results is not shown.

# The recovery budget kept a session from resuming behind relays that only looked live

**Found by** an independent tester of [the budget](../recovery-budget.md), before its release.

**Symptom.** The fronts were blocked, and offers went over DNS. During an outage of 35 to 45 s the users' relays began to drop large packets. The next offer came 7 to 19 s after the link's return,
and two of six chats broke. In 0.4.0 it came at once, and none broke.

**Cause.** The first packet of a live relay cancelled the offer. The next one then waited for the budget, in which standbys and redials come first.

**Fix.** In the last 30 s of the resume window an offer ignores the budget, from 6 s after the link's return. It then came after 6 to 8 s, and no chat broke.

**What remains.** By calculation, such a session still breaks if its outage ends with 10 to 12 s left and its offers need DNS.
After a cut of 35 s, 200 chats on a shared uplink of 1 Mbit/s lose 8 streams, and 6 without this change (one run each).

**Test.** `TestOfferDoesNotWaitForTheBudgetBehindLiveRelaysThatDeliverNothing`.

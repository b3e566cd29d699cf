# A broker's crash could lose an answered offer

**Found by** the broker simulation.

**Symptom.** P7 failed on 11 of 100,000 seeds, and the test tolerated that. Two offers could get one match ID.

**Cause.** Each copy of a request started a new search, also after the client had stopped asking. A match ID was unique only by its millisecond.

**Fix.** [offers-without-coordinators.md](../offers-without-coordinators.md) has the protocol. Match IDs hold a counter, and the test tolerates no loss.

**Test.** `TestAnsweredOfferSurvivesCrashes`, `TestAnsweredOfferSurvivesFaults`, `TestOffersAssignedInOneTurnGetDistinctMatchIDs`.

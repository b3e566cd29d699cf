# A test expected nginx to keep using a revoked broker

**Found by** CI.

**Symptom.** `TestSeizedBrokerIsRevokedWhileItRunsAndTheFrontListsIt` expected `check` to fail the front's client route. Once the route passed,
and `check` failed only its row about the front's list of brokers.

**Cause.** The test was wrong. A revoked broker answers a relay with 503, and nginx then leaves it out for 10 s, also for the requests of `check`.
The test passed only if `check` came before that relay's poll. With three relays and `check` started 4 s later, the route passed in 8 of 8 runs.

**Fix.** That test now requires the row that does not depend on traffic. `TestCheckReachesARevokedBrokerBehindAnIdleFront` requires the route's
failure, with no relay running. They passed 12 of 12 and 24 of 24 runs.

# The mobile package's limit of connections did not suit direct routes

**Found by** an independent tester of [that limit](mobile-exceeds-the-ios-limit.md), before its release.

**Symptom.** While 600 dials waited in an outage, every direct connection was refused; 0.4.0 opened it. 512 direct connections that were blocked in both directions took 105 MiB, and 56 MiB in 0.4.0.

**Cause.** One count covered waiting dials and direct routes. A direct connection held five buffers of 32 KiB: two in each direction of its pipe, and one for its socket.

**Fix.** Those buffers share a budget of 1 MiB, beyond which each has 4 KiB. Direct routes may exceed the limit by a sixteenth, and each counts for a quarter more.
At the limit they take 41 MiB, and 45 MiB beside 256 busy UDP flows. 512 tunneled connections take 40 MiB, 41 MiB beside those flows, and 44 MiB beside 500 connections to port 53.

**Failed.** With equal weights, 544 direct connections took 50 MiB.

**Cost.** Without `SpoolMiB`, at most 435 direct connections. Direct routes copy 4 KiB at a time while about ten others are blocked. That [first applied to desktops too](paused-direct-downloads-slow-others.md).

**Test.** `TestBlockedPipesShareABudgetOfBuffers`, `TestTunnelDialsAtTheLimitOfConnectionsLeaveRoomForDirectRoutes`.

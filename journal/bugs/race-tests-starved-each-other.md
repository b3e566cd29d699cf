# Tests starved each other under the race detector

**Found by** repeating `make test-race`'s commands on shared cores.

**Symptom.** Timeouts of the product expired in tests that use the real clock.

| Package | What failed | Cores of a run | Failed runs before | After |
|---|---|---|---|---|
| `internal/bridge` | Four tests; for example, a live owner was unreachable | 0.4 before, 0.5 after | 2 of 3 | 0 of 8 |
| `internal/front` | `TestSessionsReachBrokerThroughSurge`: a PING took over 5 s | 0.4 before, 0.65 after | 2 of 15 | 0 of 21 |
| `client` | Two tests of a drain: no second session within 2 s | 1.2 before, 1.0 after | 1 of 2 | 0 of 4 |

**Cause.** The first two packages ran with `-cpu 1`, because five of their tests use `synctest`. Up to 32 parallel tests of the bridge shared one
thread for 58 CPU seconds, however many cores the host had. In `client`, `TestStreamsEndAsOverDirectTCP` used 78 CPU seconds beside the other
tests. Their bridges run in the same process, and rightly reported an overload.

**Fix.** Those five tests call `faketime.RunTest`, which sets one thread only for its duration, so their packages get all cores. The heavy client
test runs before the others, which makes its package about 25 s longer. No limit or assertion changed.

**Failed attempt.** Sealing the surge's 500 offers before sending any gave 10 failures in 49 runs on one starved thread, against 14 in 36.

**Remaining.** `client` still needs CPU: with 32 threads at a load of 200 on five cores, `TestBlockedUDPIsReportedAndStopsTakingSlots` timed out on
`bridge_overloaded`. `make test-race` never gives that package `-cpu 1`.

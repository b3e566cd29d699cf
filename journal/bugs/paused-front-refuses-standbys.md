# A paused front refused held standbys

**Found by** an independent tester of the front's overload changes, 3 of 3. No release had it.

**Symptom.** A front on one core had 2,500 users with held standbys, and used 0.4 to 0.5 cores once a third of them had lost their relays (`BenchmarkMassLoss`).
It was stopped with SIGSTOP for the first second of that loss. It then refused carriers that it had the CPU time for.

| Build | Carriers refused | First data, p99, s |
|---|---|---|
| ac8013b6, one run | 0 | 1.1 |
| With the limit on starts, three runs | 186, 454, 676 | 4.1, 4.1, 5.6 |
| With this fix, two runs | 0, 0 | 1.1, 1.2 |

**Cause.** The front [refuses starts](../overload-curves.md) while the spacing is on and the scheduling delay exceeds 250 ms. A pause gives both: it counts as delay, and the requests that
have waited arrive within one tick, which starts the spacing.

**Fix.** The probe also measures the CPU time that the process uses during each delay, and the delay counts towards the 250 ms only up to that.
Requiring a spacing of 0.1 s instead was not tried: the ticks that raise it are late too in a sudden overload.

**Test.** `TestPausedFrontStartsAHeldCarrier`, `TestProbeCountsWorkButNoPause`.

**Cost.** A front with a part of a core refuses starts that much later: with half of one, at a delay of 0.5 s.
A real overload is still refused: with the race detector and 2,240 users, the fourth phase of `BenchmarkStandbyCurve` had 1,116 refusals with the fix and 580 without, and no timeout (one run each).

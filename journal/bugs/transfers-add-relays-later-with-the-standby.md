# With the standby, a transfer got further relays later than in 0.3.2

No stream breaks. In `lossy-download` with the origin beside the exit, 10 MB come through relays of 5 Mbit/s, so the time depends on how soon a client has several.
The builds ran side by side on seeds 1 to 4, at 7 to 43% CPU.

| Build | Time, s |
|---|---|
| 5081176, twice | 7.8-8.1; 8.0-8.3 |
| 98b6bee, an early one with the standby | 9.7-11.3 |
| efdc28a0 | 9.9-10.8 |
| 3214eee2 | 10.0-10.9 |
| 421b2afb, twice | 9.5-10.5; 9.7-11.1 |
| 421b2afb with `standby = false` | 7.9-8.2 |

**Wrong guess.** The late changes to congestion control were suspected. Three builds between 3214eee2 and 421b2afb took 9.1 to 10.8 s.

**Cause.** In one run of each, 5081176 asked for a second relay 0.1 s after its first had attached, and for two more after 1.6 and 1.9 s. This build asked after 2.0 s, and after 6.6 and 6.9 s.
A trace of the policy showed three waits in a row:

1. A backlog did not count for 1 s after the first relay had attached, as after a loss, and then had to last 1 s before the client asked for its spare.
2. The trial waited for that spare, 0.7 s.
3. While the spare ramped up, its path reported a shared limit, for 2.2 s. In 0.3.2 both relays ramp up together.

**Fix.** A backlog above 2 Mbit/s is heavy at once, since no light flow catches up that fast. At that rate the trial does not wait for the spare either.
One path cannot tell its relay from the client's link, so the trial may be needless. A slower link would notice three rendezvous, and keeps the old order.

| The same download, seeds 1 to 4, side by side at 25 to 48% CPU without late packets | Time, s |
|---|---|
| 5081176 | 8.2, 8.1, 7.8, 8.2 |
| Before | 9.6, 11.0, 10.8, 10.5 |
| After | **9.8**, 7.8, 7.5, 7.9 |

The bold run held as few slots as before, so it probably got its further relays as late. It was not traced.

**Cost.** Large pages now start a trial too, and end before it helps. That took `client/mixed-slots` past 1.3 slots a user, so the spare now stays for 15 s after a heavy transfer, not 30.

| Seeds 1 to 3, at 59 to 64% CPU and 2 to 4% late packets | Slots | Matches | A page's median, s |
|---|---|---|---|
| Before | 1.28, 1.29, 1.20 | 57, 56, 52 | 2.6, 2.8, 2.5 |
| The early trial | **1.33, 1.35**, 1.23 | 65, 64, 62 | 2.7, 2.9, 2.5 |
| And the spare stays 20 s | **1.31**, 1.30, 1.20 | 76, 68, 62 | 2.7, 3.0, 2.5 |
| And 15 s (chosen) | 1.27, 1.27, 1.19 | 76, 81, 59 | 2.9, 2.9, 2.5 |

**Tests.** `TestTransferBesideAStandbyGetsAllItsRelaysAsSoonAsWithout`, `TestSlowTransferGetsItsSpareBeforeAnyTrial`.

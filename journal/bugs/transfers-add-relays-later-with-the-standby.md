# Open: with the standby, a transfer gets further relays later than in 0.3.2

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
A client with a standby holds no spare until it has seen a transfer. Why the next two came so much later was not traced.

**Test.** `TestTransferBesideAStandbyGetsAllItsRelaysAsSoonAsWithout` is expected to fail. The simulation has only the first delay: four relays work after 4.1 s, and after 2.3 s without a standby.

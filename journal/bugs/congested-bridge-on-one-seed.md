# Open: behind a congested bridge, one seed has waits of 15 to 21 s

**Found by** the runs that followed the fix for [a very slow owner](very-slow-owner-loses-its-paths.md). No stream breaks.

| `bench/congested-bridge.yaml` on three cores | Seed | Longest wait of a download (limit 5 s) | Chat p99 (limit 2 s) | Matches | Standby's share of bytes | Host CPU |
|---|---|---|---|---|---|---|
| efdc28a0, before that fix | 3 | 3.7 s | 1.1 s | 148 | 0.05% | 32% |
| 290471bc, with it | 1 | 3.8 s | 1.1 s | 164 | 0.02% | 59% |
| | 2 | Within the limit | Within the limit | | | 53% |
| | 3 | 15.5 s | 6.0 s | | | 49% |
| 3e5d4685 | 3 | 20.7 s | 4.5 s | 210 | 1.2% | 29% |

**The cause is not established.** It may be a regression, since the older build passed its one run of that seed. [Earlier runs](../slow-and-lossy-bridges.md) also ranged from 3 to 11 s.
The failing run had far more traffic on the standby. Between the builds, a standby came to be kept for 60 s of suspicion, a slow path to take data while suspect,
and a node link to keep its channels through a stall.

**To try.** Repeat the older build on that seed, and then take out each of those three rules in turn.

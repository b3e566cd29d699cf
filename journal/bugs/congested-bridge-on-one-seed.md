# Behind a congested bridge, one seed has waits of 15 to 21 s

**Found by** the runs that followed the fix for [a very slow owner](very-slow-owner-loses-its-paths.md). No stream breaks.

| `bench/congested-bridge.yaml` on three cores | Seed | Longest wait of a download (limit 5 s) | Chat p99 (limit 2 s) | Matches | Standby's share of bytes | Host CPU |
|---|---|---|---|---|---|---|
| efdc28a0, before that fix | 3 | 3.7 s | 1.1 s | 148 | 0.05% | 32% |
| 290471bc, with it | 1 | 3.8 s | 1.1 s | 164 | 0.02% | 59% |
| | 2 | Within the limit | Within the limit | | | 53% |
| | 3 | 15.5 s | 6.0 s | | | 49% |
| 3e5d4685 | 3 | 20.7 s | 4.5 s | 210 | 1.2% | 29% |

**The waits of 15 to 21 s did not reproduce** in later runs of that seed, on more cores. Their cause is not established. The failing run had far more traffic on the standby.

Those later runs had waits of up to 5.5 s, with as much standby traffic. [That regression is explained and fixed](../bridge-overload.md#a-congested-link-with-the-standby).
Four full runs then had longest waits of 4.3, 3.1, 3.6 and 4.2 s. The last two were on seed 3.

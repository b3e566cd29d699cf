# The cheap design: keep SCTP and mend the session

## Problem
On long, narrow, lossy links a silent relay loss stopped a download for 5-6 s (p90) although the session held other relays.
One answer was a new transport. The other, measured here, keeps a reliable SCTP stream under each path and repairs the
session's rules. It is the commit "Mend reinjection, the cold spare and the tiers on reliable paths", about 30 changed lines.

## The changes
| | Fault | Change |
|---|---|---|
| A | A saturated session had spent its credit for copies on ordinary packet loss, so a dead path's data waited three more round trips. | A late path's data is always copied. |
| B | Late and suspect paths shared a tier. When all paths were late, which is common on a lossy link, nothing was copied and new data went to the dead one too. | Suspect paths rank below late ones, and their data moves. |
| C | A spare was warmed with 32 kB, whatever the flow. | It is warmed with three round trips of the flow. |
| D | A copy waited until the target path had room under its cap. | Copies may exceed the cap by 8 kB. |
| E | New data was queued behind a carrier's loss recovery. | An overdue path gets no new data. |

## Each change alone
One build with a switch for each change. Three seeds, native relays, about 100 pooled samples in each row of `lossy-reinjection`.
The rows ran one after another, at 33-71% host CPU. Times are in seconds.

| Build | `lossy-reinjection`: stall p90; gap p90; control p90 | `lossy-striping`: longest wait | Its MB; client bytes per byte | `cold-spare`: worst stall |
|---|---|---|---|---|
| First release | 5.9; 4.0; 2.8 | 2.3, 2.5, 2.3 | 39-40; 1.29-1.30 | 0.91, 0.97, 0.98 |
| A | 3.5; 1.3; 2.2 | 1.5, 1.6, 1.9 | 36-38; 1.36-1.45 | |
| B | 5.4; 3.7; 2.7 | 2.2, 1.5, 2.1 | 38-40; 1.28-1.31 | |
| C | | | | 0.35, 0.32, 0.35 |
| D | 5.2; 3.9; 2.8 | 2.6, 2.6, 2.1 | 40; 1.29-1.33 | |
| E | 6.0; 3.3; 2.8 | 1.9, 2.2, 2.3 | 37-40; 1.30-1.31 | |
| All | 2.4; 1.2; 2.6 | 1.7, 1.8, 1.5 | 35-39; 1.39-1.46 | 0.35, 0.49, 0.33 |

A is most of the gain and nearly all of the cost. B, D and E alone are within the noise: the first release itself gave 5.9 s
in this run and 4.8 s in the next. They were expected to matter by themselves, and do not, because without A the copy
that they would speed up is not made.

## The commit against the first release
Alternating runs on three seeds, at 60-73% host CPU, with up to 1.8% of packets late.

| Figure | Target | First release | Mended |
|---|---|---|---|
| `lossy-reinjection`: stall p90 with a spare | 2 | 5.3, 4.7, 4.7 | 2.4, 3.0, 2.9 |
| Its gap p90 | 1.5 | 3.7, 3.6, 3.8 | 1.4, 1.7, 1.7 |
| Its control p90, pooled | | 2.6 | 2.8 |
| `lossy-striping`: longest wait | 1.5 | 2.6, 2.1, 1.9 | 2.1, 1.7, 1.4 |
| `cold-spare`: worst stall | 1 | 1.03, 1.01, 0.97 | 0.34, 0.97, 1.40 |
| `one-relay-loss`: 10 MB | 23 | 33.9, 33.7, 34.7 | 35.8, 32.7, 30.2 |
| `narrow-link`: share of the link; direct TCP gets 90-92% | 80% | 73, 75, 75% | 61, 57, 60% |

The two slow `cold-spare` runs were not traced. They had 0.4-0.8% late packets, and the six earlier runs with change C had given 0.32-0.49 s.
Browser relays were not measured.

`mobile-churn` ran later on 8-core machines of its own, at 80-83% CPU. The mended commit gave a stall p90 of 2.1 s, a p99 of 4.1 s with a spare,
21-35 audio underruns per run and 1.48-1.58 client bytes per payload byte. The datagram transport gave 0.9-1.1 s, 1.4-1.9 s, 1-5 and 1.20-1.23.

## What it costs
- **Narrow links lose a fifth of their goodput.** The session cannot tell a lost packet from a lost relay, so A copies a whole
  window at every loss. `TestSaturatedSessionLimitsReinjection` fails on the commit: 20% of the payload is copied, against its limit of 6%.
- One seed of `TestOneWayPathsNeverBreakASessionSoonAfterItsLastByte` fails: the client reports a break 25 s after the last byte. It was
  not diagnosed, and would have had to be before a release.

## Conclusion
The mended stall equals the control: a relay loss is now no worse than the pauses that the link causes anyway. Those pauses, 2.6-2.8 s
at p90, come from SCTP's own loss recovery, and no rule above it shortens them. Neither does any rule change the rate of one lossy path.
The design therefore cannot reach the targets of 1-2 s, and it buys its gain with goodput where that is scarcest. It is not in the tree.

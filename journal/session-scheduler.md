# The path scheduler

This entry is about the first transport, with a reliable stream under each path. [datagram-session.md](datagram-session.md) replaces it.

## Problem
Use several unequal paths at once without delaying reassembly, and keep chat responsive during a download.

## Each mechanism alone
Three seeds, native relays, host CPU 56-58%. Chat round trips during a download, in seconds.

| Build | Lossy p50 | Lossy p99 | Good p99 | Cost | Visible to a censor |
|---|---|---|---|---|---|
| Everything | 0.19 | 0.42, 0.37, 0.38 | 0.34, 0.34, 0.33 | | |
| No duplication | 0.19 | 0.44, 0.40, 1.21 | | at most 4 KiB/s | simultaneous small packets to two peers |
| No reserved path | 0.26 | 0.44, 0.55, 0.68 | 0.34, 0.35, 0.35 | one carrier, no slot | another DTLS handshake |
| Cap raised by 1 MiB | 0.19 | 5.95, 2.51, 6.66 | 0.37, 2.12, 2.03 | none | nothing |

Without the cap, relays also sent 1.5-2.0 bytes per payload byte on lossy instead of 1.18, and 50 MB on good took 32-34.5 s instead of
27-31. Striping over four matches takes that download from 94 s to 29 s, for two more slots and two more disclosed relays.

## Unequal paths
Time against the best single path in the simulation, p90 and worst, for 5 MB:

| Step | p90 | Worst |
|---|---|---|
| Earliest completion first, with an assumed rate for new paths | 1.79 | 2.61 |
| Delay predicted from measured queueing per byte; idle paths copy data that they would deliver sooner | 1.08 | 1.44 |
| After packet-aligned frames and warm-up copies | 1.15 | 1.27 |
| The window also grows while the reader waits for a gap | 1.03 | 1.13 |
| Cap of a new path from measurements only | 1.01 | 1.11 |
| Lower gains and larger frames | 1.02 | 1.16 |
| Headroom for short round trips (current) | 1.02 | 1.15 |

The fifth step came from the lab, not the simulation, whose paths share no bottleneck. A new path took the other paths' queue for its
RTT, multiplied it by an assumed 100 kB/s, and got a cap of 300 kB on a 400 kbit/s link. Several paths against one went from 0.75
and 0.76 of the throughput to 0.85 and 0.89 on the two narrowest links drawn (that step also changed the allocation).

## The cap's gains
A relay's queue is 100 ms, so a cap above about 1.6 bandwidth-delay products causes loss, and SCTP recovers slowly from a burst.

| Steady; growth gain | 50 MB, native, s | Chromium, s | Chromium bytes per byte | 20 MB, one match, native; Chromium, s |
|---|---|---|---|---|
| 1.8; 3.0 | 28.6-28.9 | 32.4-35.3 | 1.23-1.27 | 39.9-42.6; 42.2-51.6 |
| **1.4; 2.0** | 27.3-28.5 | 31.1-32.4 | 1.18-1.20 | 39.3-43.8; 48.3-53.1 |
| 1.2; 1.7 | 27.5-28.8 | 32.1-33.4 | 1.19-1.22 | 38.3-39.2; 43.0-48.2 |

1.2 is better on one clean path. We kept 1.4 because a gain below the path's mean RTT over its minimum makes the cap shrink without
end, and jitter reaches that; this was reasoned, not measured. Chromium's extra bytes vary with the gain, so they are probably
retransmissions after queue overflows. We did not confirm that with a capture.

Frames of 40 ms instead of 20 ms, with acknowledgements after a third of the RTT instead of a fifth, cut relay bytes on slow from
1.21-1.22 to 1.15-1.17 and the download from 30.3-31.7 s to 29.1-29.8 s.

## Random links in the lab
Eighteen drawn client links with four unequal relays each, 30 s, one run each at 79-88% host CPU, against the best relay alone: the
throughput ratio was 0.87 to 2.65, below 0.9 once (a 380 kbit/s link). The same runs showed that tuning on the 170 ms profile had cut
single paths with short round trips and loss: 7.3, 4.0 and 7.2 Mbit/s had become 3.6, 2.2 and 2.1. At least 100 ms of headroom in the
cap, with extra carriers allowed again, gave 9.7, 4.2 and 3.8. In that rerun of eight links the ratio was 0.68 to 2.22; the 0.68 is a
36 Mbit/s relay beside two of 0.3 Mbit/s, and was not diagnosed. A 220 kbit/s link with a one-packet queue and reordering gets only
20-50 kbit/s with any number of paths.

## A shared bottleneck
The virtual-time test of [bulk-stalls.md](bulk-stalls.md) drew a client link and two to four relays, and timed a download of about 15 s over all of
them against the best one. A lossy link's times are means of three runs. Most cases over 1.10 had a client link below 1 Mbit/s, so those
were run apart: 158 links in the first four rows, 109 in the rest.

| Build | Time ratio p90 | Worst | Over 1.10 | Client link bytes per payload byte |
|---|---|---|---|---|
| Paced, with no budget | 1.32 | 1.58 | 42% | 1.45 |
| A smaller least cap on all but the busiest path, and a 6 kB initial cap | 1.25 | 1.42 | 30% | 1.35 |
| Suspending paths whose pings meet the busiest path's queue (commit `110fde6`), with that initial cap | 1.26 | 1.63 | 34% | 1.29 |
| No reinjection or races at all, as a bound | 1.05 | 1.11 | 2% | 1.27 |
| Reinjection limited to 3% of the bytes, with credit that stops at zero | 1.21 | 1.36 | 23% | 1.35 |
| **The same with debt** | 1.08 | 1.21 | 6% | 1.31 |

We first blamed the queue that four least windows build, and wrote two ways to shrink it. The fourth row, which should have been the first
experiment, showed that the queue is nearly harmless and the copies are not. Losses made paths late, and the copies caused more losses.
Suspension fails because one ping often finds a congested link's queue empty. Without debt, any acknowledgement bought a whole frame.

On 120 new links of all rates:

| Build | Mean ratio | p90 | Worst | Over 1.10 |
|---|---|---|---|---|
| Before | 0.87 | 1.15 | 1.43 | 23 |
| Everything, with a growth pacing gain of 1.8 | 0.83 | 1.07 | 1.18 | 8 |
| No budget | 0.87 | 1.12 | 1.73 | 17 |
| A copy may go to a queued path that has not overtaken the original | 0.83 | 1.09 | 1.19 | 10 |
| Saturated samples below 8 KiB may raise the minimum RTT | 0.84 | 1.08 | 1.21 | 11 |
| With suspension as well | 0.87 | 1.09 | 1.28 | 12 |
| **Final** | 0.84 | 1.09 | 1.32 | 9 |

The fourth and fifth rows are within the noise of the second. The budget also cut relay bytes on lossy from 1.20 to 1.17. Its cost is that a
saturated session with no credit left reinjects three round trips later.

## New seeds in the simulation
The 100 seeds of the test hid a worse case. On 400, a 5 MB download was up to 4.7 times slower than its best path. That path was wide, with an RTT
of 450 ms, beside a narrow one of 47 ms. The send buffer holds 500 ms of data, so the narrow path always seemed able to finish first.

| Change | 5 MB: over 1.10; worst | 300 kB: over 1.10 |
|---|---|---|
| Before | 15; 4.68 | 22 |
| Pacing and the budget | 7; 2.71 | 22 |
| A backlog that has lasted a path's delay may use that path | 5 | 22 |
| At the end of a saturated transfer, race with no margin | 6; 1.22 | 9 |
| Growth pacing gain of 2.5 (current) | 7; 1.36 | 9 |

At 20 kB, 26 of 400 remain over 1.10, the worst by 170 ms. Nothing is known of the paths then except their RTTs.

## Real carriers again
Thirty new links, four relays against the best one, 40 s including the launch, one run each, at commit `5dcc97c`: the throughput ratio
was 0.79 to 2.35, median 0.97, and six were below 0.91. We read the logs of four, and calculated the fifth.

- 0.80, 0.87 and 0.90: the client's link is the limit, and the client still opens five to eight carriers to find that out.
- 0.79: a 200 kbit/s uplink is full of acknowledgements. Each further path adds 16 of the session's a second, about 2 kB/s of 25.
- 0.83 and 0.86 have burst loss, where one outage early in slow start can decide a run. They were not repeated.

## Left open
The first two causes above. The allocation has since changed for the first, and these links were not run again.

# Stalls in a download that fills its paths

This entry is about the first transport, with a reliable stream under each path. [datagram-session.md](datagram-session.md) replaces it.

## Problem
`stall-bulk` had a p99 of 1.7-2.0 s against a target of 1 s. Its longest gap was only 0.8 s, and announced exits were as bad as silent
losses. The lab gives 90 samples in three minutes, too few to compare designs.

## Method
A temporary test ran two real sessions over real pion SCTP associations in virtual time (`testing/synctest`), with the lab's link model,
the TCP hop as a delay, and fixed times for adding paths. It gave 200 samples in 25 s on four cores, and printed every path's cap, RTT and
SCTP window each 50 ms. It reproduced the fault (p99 1.93 s). It has no DTLS, tuner, Chromium or download shaping, and goroutine order
makes its runs differ slightly. It was not kept, because it repeats the lab's link model and the carrier's SCTP options.

## The bottleneck
The long stalls began 2.5-6 s after the loss, on the replacement path. Detection was not the cause, nor was the stream's window.

1. The new carrier's slow start overflowed its relay's queue, and sometimes ended in an SCTP timeout with a window of one packet.
2. Its first acknowledgement made the path healthy again, and the scheduler refilled the old cap: 145-210 kB behind a 4 kB window.
3. That data trickled out for 1.5 s. It was not overdue, because its deadline came from the same path's inflated RTT.

The overflows came from bursts. One RTT sample below the queue threshold switched the cap from 174 to 255 kB, the burst raised the RTT
to 520 ms, the cap fell, the queue drained, and the cycle repeated.

## Each change alone
The temporary test, 200 losses on seeds that were not used for tuning. Each row removes one change from the second row. Differences
of 0.1 s in the p99 are noise.

| Build | p50, s | p90 | p99 | kB/s | Relay bytes per payload byte |
|---|---|---|---|---|---|
| Before | 0.60 | 1.19 | 1.93 | 1,796 | 1.124 |
| Everything, with a growth pacing gain of 1.8 | 0.30 | 0.45 | 0.59 | 1,878 | 1.119 |
| Growth gain after any sample with no queue | 0.38 | 0.60 | 0.86 | 1,870 | 1.123 |
| No pacing | 0.36 | 0.64 | 0.95 | 1,801 | 1.118 |
| No restart of the cap after a timeout | 0.32 | 0.49 | 0.67 | 1,882 | 1.119 |
| Overdue time from the path's own RTT | 0.31 | 0.49 | 0.65 | 1,881 | 1.119 |
| No reinjection budget | 0.32 | 0.48 | 0.57 | 1,880 | 1.120 |
| **Everything, with a gain of 2.5 and the race at a transfer's end** | 0.32 | 0.52 | 0.75 | 1,873 | 1.122 |

The restart and the overdue limit cover the same rare event, so neither shows much alone. With only the first two changes the three worst of
160 stalls were 1.0-1.8 s; the two that we traced followed a timeout. Added one at a time, on the tuning seeds:

| Change | Gain | Cost |
|---|---|---|
| Rate samples no faster than the send rate; compressed acknowledgements had raised 565 kB/s to 780 | p90 0.64 to 0.55 s | 2% of the rate |
| The short late margin also in bulk, while over half of the reinjection credit is left | p90 0.55 to 0.50 s | 1% of the rate, 0.6% more bytes |

None of these takes a slot. Pacing replaces bursts of 30-80 kB by evenly spaced frames, which a censor can see.

## In the lab
| Host | p99 of `stall-bulk`, s |
|---|---|
| 32 cores at 27-32% | 0.68, 0.73, 0.61 |
| 8 cores at 85-90% | 1.53, 0.96, 0.88 |
| 32 cores at 80%, six scenarios whose losses coincide | 4.0, 4.4, 6.5 |
| 4 cores at 81%, three clients | 0.73, 0.70, 3.09 |

In a traced overloaded run, the lab reported stalls of 5 and 10 s while every session's client acknowledged at least 500 kB/s and kept its window
open. The lab's own reader had probably fallen behind a socket buffer of up to 32 MB. The third row was not traced. We first blamed late pacing
timers, but a mean lateness of 30 ms in virtual time changed nothing, and a pacer that saves unused time had a higher p99 (0.97 s).
The 3.09 s came after the client had gone down to two matches, so one path was left for a rate set by more. Pacing costs one clean path 2-4%:
50 MB took 89.5-89.7 s before and 91.4-93.2 s after.

Left open: about 1% of `stall-single`'s samples last 4-6 s although their gap is the usual 1.5 s, mostly on a contended host. The new
carrier then starts slowly. We did not trace it, and it may come from this work or from the download shaping.

## What failed
- **Reinjecting at the expected delay plus one margin**, with no budget: no gain in the stall, and 1.30 bytes per byte on lossy instead of 1.20.
- **A smaller cap** (gains 1.2 and 1.6) with a limit on the oldest frame's age: 8% less throughput and a higher p90.
- **Pacing at 1.8 during growth.** The cap's duration is over two RTTs then, so this is slower than slow start. 5 MB over one 440 ms path took
  6.7 s instead of 5.4 in the seeded simulation. 2.5 gives 5.8 s; 3.0 gave 8.9 s, which we did not diagnose.
- **Restarting the cap after any long silence.** A full acknowledgement path delays all paths and leaves their windows intact, and on a
  narrow link the restart raised the cap. It now needs another path that is on time, and over 24 KiB in flight.
- **Stopping reinjection when the credit ends.** Three seconds into a download the credit is half a cap, and the gap grew to 0.86 s. A late
  path's reinjection now finishes once it has begun.

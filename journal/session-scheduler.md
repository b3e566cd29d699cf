# The path scheduler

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

## Left open
- On a narrow client link, striping gains nothing and reinjection wastes about a tenth of the link. Keeping bulk data on one path
  when the bottleneck is shared should fix both.
- One 50 Mbit/s relay gives 22-34 Mbit/s over 100 MB.

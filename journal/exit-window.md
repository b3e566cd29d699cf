# The exit's receive window

## Problem

The exit kept its window at 45 KiB until a stream had moved 2 MiB, [to protect slow readers](bugs/origin-writes-in-large-steps.md). The benchmarks had their origin beside the exit, and missed the cost:
from an origin 100 ms away a download took four times as long as through a plain proxy, and video segments got 15% of its rate. Readers of 32 kbit/s were still cut.

Linux sizes an origin's send buffer by its congestion window, at 9 (CUBIC) to 15 (BBR) receive windows, and never shrinks it. It wakes the writer when a third has drained.
nginx closes after 60 s without a write.

## Options

A first study ran 48 readers of stock nginx for 130 to 150 s: BBR and CUBIC, near and far origins, 10 and 50 Mbit/s, and 4 to 16 kB/s after a prefetch of up to 2 MB.
The guard is eight readers of 8 kB/s. Figures are single runs.

| Option | Time over a plain proxy's | Share of its video rate | Guard: cut of 8 | Cut of 48 |
|---|---|---|---|---|
| Direct TCP | | | | 13, all after a prefetch |
| 5081176 | 4.03 | 0.15 | 0 | 2, at 4 kB/s |
| The exit alone: grow after the session has taken 400 kB | 1.87 | 0.84 | 4 | |
| 512 KiB after a ClientHello | 1.00 | 0.94 | 0, without TLS | 8 of 8 TLS readers |
| Segments of 1,400 bytes | 4.15 | 0.15 | | 1 of 24 |
| No limit; spool 1.6 MB every 45 s | 1.00 | 0.98 | 5 | |
| No limit; spool 160 kB every 5 s | 1.00 | 0.99 | 0 | 1 |
| Reader level | 1.10 | 1.01 | 0 | 22 |
| Level, bounded by the link's capacity | 1.11 | 0.84 | 0 | 17 |
| **Level, bound and spool** | 1.10 | 0.94-0.96 | 0 | 0 |

No window alone meets both goals. A fast start needs a window of about twice what the application has read, and a send buffer as small as direct TCP's needs a third of it.
A spool alone fills for every slow reader.

## Who depends on the spool

Memory is bounded, so we measured what happens without it. Each row has 36 readers at 50 Mbit/s for 200 to 270 s: 16 that are slow from the start, and 20 that prefetch.

| Variant | Cut of 16 | Cut of 20 | Send buffer of a BBR origin, slow from the start |
|---|---|---|---|
| Direct TCP | 0 | 14 | 490-840 kB |
| Buffer of 72 KiB; spool capped at 192 KiB | 3 | 13 | 660-1,200 kB |
| Buffer of 52 KiB; the same cap | 0, but one waited 61 s | 9 | 480-910 kB |
| Buffer of 36 KiB that ignores the level; 132 kB read in 50 s | 1 | 0 | 390-540 kB |
| The same with 190 kB; 24 other readers, half of them at 4 kB/s | 0 | 0 | 400-550 kB |
| **Buffer of 72 KiB; whole spool** | 0 | 0 | 640-1,090 kB |
| The same behind TUN | 0 | 0 | 620-690 kB |

With 72 KiB some readers that direct TCP serves do need the spool: those of 4 kB/s, and those whose reads of 64 KiB raise the level once.
A near BBR origin's buffer does not shrink in proportion to the window, so the smallest window still reads 190 kB in 50 s, which is less than such a reader takes.

## Reservations

The first design admitted a stream to the large windows while a third of the spool memory was free, and otherwise gave it 36 KiB that ignored the level.
Streams that were admitted together could still fill the memory, and a bridge with under 448 MiB was slower than 5081176.

| Option | Why not |
|---|---|
| Reserve 44 MB for each stream until it ends | The default 768 MiB would hold 17 connections |
| Spool at the client | It scales with the users, but a phone has no such memory, and an abandoned stream costs the user's data |
| Always keep the safe window | 1 MB takes 2.24 times a plain proxy's time, and 5 MB 2.0 |
| **Reserve only while the window exceeds the safe one** | Chosen |

The safe window is a third of what the application has read. A reservation is the spool of the slowest reader that the safe window would serve, so it shrinks with each level, and is 0 from the fourth.
Most last under a second. A bridge without free memory loses speed and cuts nobody.

The level's time constant had to rise from 1 s to 4 s. With 1 s, a safe window cannot carry the next level's bytes at a round trip above 125 ms, and the stream would stay there.

To test the safe window, a bridge was built with no spool memory at all. Each row has four origins, near and far with BBR and CUBIC, for 150 s, in one run at a load average of 40 to 90.

| Prefetch; rate; size of reads | Direct TCP: cut of 4; send buffers | No spool |
|---|---|---|
| None; 4 kB/s | 0; 336-539 kB | 0; 184-470 kB |
| None; 8 kB/s | 0; 345-525 kB | 0; 193-539 kB |
| None; 4 kB/s; 64 KiB | 1; 543-815 kB | 0; 281-525 kB |
| None; 8 kB/s; 64 KiB | 0; 364-1,016 kB | 0; 285-525 kB |
| 128 kB; 8 kB/s | 3; 1.2-2.5 MB | 0; 285-497 kB |
| 256 kB; 8 kB/s | 4; 2.5-4.0 MB | 0; 285-981 kB |
| 256 kB; 16 kB/s | 2; 2.4-4.2 MB | 0; 285-884 kB |
| 1 MB; 16 kB/s | 2; 0.4-4.2 MB | 0; 1.1-2.2 MB |

With the default memory, 0 of 24 readers and 0 of the guard's 8 were cut. In single runs, 1 MB and 5 MB from an origin 100 ms away took:

| 5081176 | No spool memory | Admission | Reservations | Plain proxy |
|---|---|---|---|---|
| 2.96; 9.04 s | 2.87; 4.25 s | 1.49; 2.05 s | 1.43; 2.01 s | 1.28; 2.13 s |

Three alternating runs at 37% host CPU then gave 1.11-1.12 for 1 MB and 0.93-0.95 for 5 MB, over a plain proxy's time, where 5081176 took 2.29-2.36 and 4.0.
Video segments got 0.68, 0.95 and 0.95 of its rate, against 0.15 each time. The first ran beside a build on its three cores. Three further runs gave 0.94, 0.94 and 1.61, which was probably a disturbed reference.

## A full bridge runs out of reservations

"Most last under a second" was a wrong guess. These are the integrals of `spool_bytes` over one HTTPS response on a connection that then stays open, in MB·s, from single runs:

| User's link; origin's round trip | 10 kB | 30 kB | 100 kB | 300 kB | 1 MB |
|---|---|---|---|---|---|
| 30 Mbit/s; 20 ms | 0 | 0 | 42 | 105 | 13 |
| 30 Mbit/s; 100 ms | 0 | 17 | 20 | 59 | 117 |
| 4 Mbit/s; 20 ms | 0 | 0 | 48 | 53 | 18 |
| 4 Mbit/s; 100 ms | 0 | 17 | 50 | 86 | 24 |

The default 604 MB of reservations thus cover about 12 such connections a second. With 6,700 users that is one for each every nine minutes, so most connections get the safe window.
That is an estimate: no full bridge ran with web traffic. Three alternating runs of a bridge that lacks the memory gave, over a plain proxy's time at 100 ms:

| `memory_limit_mib` | 1 MB | 5 MB |
|---|---|---|
| 96, which allows no reservation | 2.20-2.22 | 1.94-2.04 |
| 160 | 1.75-1.88 | 1.69-1.82 |
| 5081176, with either | 2.29-2.31 | 4.00-4.19 |

| Option | Result |
|---|---|
| Three eighths of the memory; or an idle check after one round trip | Not built. Each gains a factor of three at most, and about thirty are needed |
| A safe window of 31 KiB | Not built. At 22 KiB one origin already waited 59 s between writes |
| Finer reader levels | Not built. It would gain about a fifth, and changes the wire |
| Reserve only a fraction | Built as `spool_overcommit`, and off, because full spools then cut readers that direct TCP serves. The next row replaced it |
| Reserve a fraction, and let the client hold the spool when the exit's is full | [Chosen](#the-clients-memory) |

With 96 MiB, whose spools of 12 MiB fill, the guard lost none of its 8 readers. Of 24 others, in 200 s, direct TCP cut 13 and the tunnel 7, all after a prefetch of 1 MB or more.
In three runs direct TCP cut 13, 14 and 14. It cut each of the tunnel's seven readers in at least two of them.
Whether it serves such a reader varies with the moment at which CUBIC leaves slow start.

Without a reservation, small objects are slower than in 5081176, whose window started at 45 KiB. These are medians of five fetches in one run each, in seconds:

| `memory_limit_mib = 96` | 100 kB | 300 kB | 1 MB |
|---|---|---|---|
| Plain proxy | 0.95 | 1.11 | 1.29 |
| 5081176 | 0.96 | 1.42 | 3.00 |
| Now | 1.08 | 1.78 | 2.78 |
| Now, with `spool_overcommit = 32` | 0.98 | 1.23 | 1.47 |

## The client's memory

A reservation is nearly always returned unused, so it only has to be somewhere. The client now offers 256 MiB in a control message, and the exit reserves against that.
The bridge reserves only 128 KiB of transit memory, 1/340 of before. When its spool memory is full it asks the client to raise the stream's limit.

| Option | Why not |
|---|---|
| The client always holds the spool | Simpler, but a player of 64 kbit/s that stops early would have cost its user up to four times the data, on an idle bridge too |
| The exit sends beyond the window, with no request | A lowered limit means a pause, so the flow control would need a second limit |
| The request in the spare flags of WINDOW | Only the newest WINDOW is resent, so requests could be lost |
| Move the whole spool when the memory is full | A burst of 44 MB, during which other streams take the freed blocks and the origin waits |
| **Move only what has entered the transit memory** | Chosen. The rate on the user's link is the spool's, at most 32 kB/s |

None of the losing options was built. A reader that is slow because its link is gains nothing from the client's memory, so a reservation there also needs a measured capacity.

These are times over a plain proxy's, from an origin 100 ms away. Each is the range of three alternating runs of five fetches, on three cores at load averages of 60 to 130 on the host's 32.

| Version; `memory_limit_mib` | 100 kB | 300 kB | 1 MB | 5 MB |
|---|---|---|---|---|
| 5081176; 96, one run | 1.02 | 1.27 | 2.30 | 4.02 |
| The parent; 96 | 1.12 | 1.61 | 2.13-2.18 | 1.92-1.94 |
| **The client's memory; 96** | 1.01-1.02 | 1.09-1.10 | 1.11-1.12 | 0.88-0.90 |
| The same; the default | 1.01 | 1.10 | 1.11-1.12 | 0.89-0.98 |

### Readers that were cut all along

Earlier runs of slow readers lasted 130 to 270 s. With 300 s and many readers of 4 kB/s, the first build of this design cut some that direct TCP serves, and so did its parent: 1 of 20 at 2 Mbit/s with the default memory, and 2 of 20 with full spools.
Our first guess was the new requests. A trace of each spool's periods showed five causes, of which only the third was new.

| Cause | Fix |
|---|---|
| The application's kernel reopens its window in steps of up to 140 kB. A minute then shows 97 to 137 kB, which counted as a pause. The spool stopped, and the reservation was lost for good | The origin gets 256 KiB more, and the reservation lasts a second minute |
| Progress was counted as writes to the stream. Both its backlog and the client's buffer return 7/8 of the credit while they shrink, so 4 kB/s showed as 2.9 | Count acknowledged bytes |
| The backlog also withheld an eighth of the moved bytes, which was subtracted from the reader's progress | The same |
| The safe window does need a little spool at 4 kB/s, to even out the steps. A session with over 1 MiB of other spools got none from a full budget | That 1 MiB now counts only such blocks |
| Reads of 64 KiB make the kernel enlarge its window, which can reach level 2 and so a safe window of 85 KiB | A stream without a reservation also uses the client's free memory |

Each run has stock nginx with BBR and CUBIC, near and far, for 270 to 330 s. Nearly all have `memory_limit_mib = 96`, whose spools fill in under a minute.

| Build | Slow from the start: cut | After a prefetch: cut |
|---|---|---|
| Direct TCP | 1 of 24 | 14 of 20 |
| The parent; two of its three runs had the default memory | 3 of 48 | 3 of 8 |
| The client's memory alone | 5 of 80 | 10 of 32 |
| With the first four fixes | 1 of 96 | 12 of 20 |
| **With all five** | 0 of 72 | 4 of 40 |

The rows have different mixes of readers, so the last column is no ranking. The last four had prefetched 128 kB or 1 MB. The one that we traced had no reservation, and its client's other streams had reserved the memory.
In a further run direct TCP cut 21 of 24 such readers. It served those of a near CUBIC origin after 1 MB, with waits of 44 to 59 s, and one of our four was of that kind.

## Changes to the study's prototype

- The level comes from the advance of the application's window edge in the last seconds. The prototype counted a burst without a pause, which a steady slow reader of the Go API never ends.
  It also counted the window's size, which is large from the start on other systems' loopback. The edge is available on Linux, Windows and macOS, and in the segments behind TUN.
- TUN took 1.19 and 1.65 times the proxy's time with the prototype, which estimated the stack's queue. It now equals the proxy.
- A pause is recognized in 60 s instead of 2 to 4 minutes, so a paused download spools at most 1.9 MB instead of 7.
- A new deny list discards the spool, which would otherwise be delivered for hours.

## Result

Each run is the median of three HTTPS downloads from nginx, over the time through a plain proxy on the same link. Old and new alternated three times on eight cores, at load averages of 90 to 760 on the host's 32.

| Origin's round trip | 5081176: 1 MB; 5 MB | Now: 1 MB; 5 MB |
|---|---|---|
| 100 ms | 1.7-2.3; 4.2-4.5 | 1.14-1.19; 0.98-1.06 |
| 100 ms, CUBIC | 2.2-2.3; 4.1-4.5 | 1.17-1.25; 1.02-1.21 |
| 100 ms, TUN | 2.3; 4.1-4.5 | 1.17-1.22; 1.00-1.12 |
| 200 ms | 3.3-4.2; 9.3-9.5 | 1.16-1.18; 1.14-1.19 |
| 200 ms, TUN | 3.2-3.7; 9.5-9.8 | 1.19-1.21; 1.15-1.20 |
| Video segments: share of the proxy's rate | 0.15 | 0.94, 0.96, 0.88 |

In one run the Go API took 1.53 s for 1 MB and 2.45 s for 5 MB, where the proxy had taken 1.3 and 2.1. With either end on 5081176, 1 MB takes 2.3 times as long, as before.
Video got 0.83 once, beside another lab on two cores.

The lab's transfer and page benchmarks now have their origin 100 ms away. In two runs beside 5081176, at 43-72% CPU:

| Scenario | 5081176 | Now |
|---|---|---|
| `far-origin`: 1 MB; 5 MB, over direct TCP | 1.63-1.73; 3.2 | 0.82-0.91; 0.78-0.94 |
| `good-download`; its bytes per payload byte | 32.6-35.0 s; 1.16-1.18 | 30.2-33.9 s; 1.17-1.21 |
| `fat-download` | 49.2-59.7 s | 42.9-58.2 s |
| `lossy-download` | 13.7-15.4 s | 10.0-12.9 s |
| `page-load`, over direct TCP | 0.76-0.79 | 0.81 |

The Windows and macOS code compiles, and has not run.

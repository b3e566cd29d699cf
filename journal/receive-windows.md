# Receive windows

## Problem

In 0.2.0 a window was three seconds of the reader's rate, up to 16 MiB, and no credit returned until it had drained. A reader that took
10 MB fast and then 2-16 kB/s gave its sender no progress for minutes. The sender timed out, and 12 of 12 such streams lost bytes. Direct
TCP completes. Paused downloads also filled the session's buffers, and 12 of them took the mobile package past 50 MiB.

Figures are from real processes on a 32-core host with a load average of 15 to 35, unless they say simulated.

## Three buffers had the same fault

Each had grown at the fast rate, and took nothing in until much of it had drained. We expected only the first.

| Change, cumulative | Streams of 12 that lost bytes | Longest stall of the destination's TCP at 16 kB/s (direct: 18-23 s) |
|---|---|---|
| 0.2.0 | 12 | over 60 s |
| The receiver returns 7/8 of each read as credit | 4, all at 2 kB/s | 75 s |
| `TCP_NOTSENT_LOWAT` of 128 KiB on spliced sockets | 3 | 33 s |
| The sender's backlog admits 7/8 of each acknowledgement | 0, in three runs | 31 s, 40 s |

The share is 7/8 because it applies twice, and Linux ends a closed socket after about five minutes of a zero window.
The first version of the last change, in two of those runs, also applied to a backlog of 32 KiB or less. The test that a node recovers its
memory then failed 18 times in 40, so it now applies only above that.

## Two more kernel buffers

Later runs of the same test each lost the end of one upload at 2 kB/s, with a reset. In both, over 12 MB had been buffered on loopback.
Linux reopens a zero window only after a sixteenth of the receive buffer is free, and it had grown those buffers at the fast rate. This cause is
inferred from the sizes and times, not from a capture.

| Case | Change | Afterwards |
|---|---|---|
| Through SOCKS, the application's closed socket timed out | The proxy's receive buffer is fixed at 128 KiB | 36 of 36 streams complete, in three runs |
| Through the Go API, the closed stream saw no progress for five minutes | The timeout is 20 minutes, unless the bridge needs the memory | 35 of 36, in three more runs |

The one failure was a SOCKS download at 2 kB/s, reset after 15.4 of 19.5 MB.

## Who sent that reset

A run with six SOCKS downloads and three uploads, all at 2 kB/s, was repeated with `ss` every 5 s and a capture of resets. The sender's kernel
sends the first reset, after about 365 s of a zero window on a closed socket (`TCPAbortOnTimeout`). The tunnel only passes it on. We had blamed the size of
the reader's buffer alone, but a stream with 3.8 MB failed too. There were two causes.

**Credit was withheld.** A kernel socket takes nothing for minutes, and then some 230 kB at once. The first read of that burst announced 28 kB. The
others stayed below the step, which grows with the burst, and nothing checked again when the sender became blocked. The bridge read 32 kB in place of 170.
The simulations missed it because their client has a node budget, whose sweep announces the credit. Arriving data now does.

**The reader's kernel hides its progress.** It reopens the window when 1/16 of the buffer is free, and frees memory only in coalesced segments of up to about 550 kB.
The tunnel does make that buffer grow more: the reader measured a round trip of 1 to 4 ms and reached 20 MB, against 0.02 to 0.4 ms and 8.5 MB directly.

| Option for the second cause | Result |
|---|---|
| Pace the proxy's writes, so that the buffer grows less | No gain at 2 Gbit/s: the largest of 100 buffers was 10.5, 12.0 and 12.9 MB, against 13.3, 12.4 and 9.7 |
| Read the application's queue with `sock_diag` | Not built. It cannot see a remote destination |
| A minimum rate of credit in the session | Not built. Paused streams would fill the pool that running ones need |
| After 16 s, let a blocked write exceed `TCP_NOTSENT_LOWAT`, up to 2 MiB | Chosen. The bytes wait in the kernel. A paused download costs up to 2 MiB more |

| Three runs each, at load averages of 60 to 480 | SOCKS streams of 27 that were reset |
|---|---|
| Before | 6 |
| The credit alone | 3 |
| The read-ahead alone | 0 |
| Both | 0, in each of three such series |

The read-ahead alone, and the first two series with both, waited in proportion to the write's size. A small write then moved a stream that
had been blocked for 3 s, for no gain.

Three limits remain.

- The original test then completed 71 of 72 tunnelled streams. The other was not reset. Its reader's kernel held 38 MB in a buffer of 32 MiB and dropped a segment. The bridge's kernel
  backed off to 120 s, and the reader gave up after 100 s. A lower `TCP_RTO_MAX_MS` was not tried: it would also end closed sockets sooner.
- The read-ahead lasts eight minutes on loopback. With buffers forced to 12, 20 and 32 MiB and 20 minutes at 2 kB/s, six of six streams were reset: before, now, and over direct TCP.
- A socket whose reader had half-closed was closed with its queue, and had only the kernel's six minutes. That was [fixed later](bugs/socket-closed-with-queued-bytes.md).

The TUN device has no read-ahead, because its queue would be the phone's memory. There the reader's buffer stayed below 5.7 MB in 100 downloads, and 16 of 16 at 2 kB/s completed.

At a bridge the read-ahead is kernel memory outside the budget, and 1,024 streams could have held 2 GiB. Only a session's 64 fair streams get it, which is 128 MiB.

## The size of the window

The window is 64 KiB plus a gain times the bytes read in the last round trip. Simulated stall of a download at a relay loss, over 500 mobile links:

| Gain, step | p50 | p90 | p97 | Held by six paused readers at 200 Mbit/s and 60 ms |
|---|---|---|---|---|
| 0.2.0 | 642 ms | 1.40 s | 2.04 s | |
| **4, 1/4** | 663 ms | 1.45 s | 2.04 s | 16.6 MB |
| 4, 1/8 | 699 ms | 1.36 s | 1.77 s | 18.7 MB |
| 6, 1/4 | 708 ms | 1.44 s | 1.94 s | 19.4 MB |
| 6, 1/8 | 684 ms | 1.34 s | 1.77 s | 19.7 MB |
| 8, 1/4 | 638 ms | 1.35 s | 1.77 s | 20.8 MB |
| 8, 1/8 | 665 ms | 1.43 s | 1.88 s | 20.7 MB |

With 100 links the chosen row had a p50 of 834 ms against 700 ms, which looked like a cost and was noise. We took the least memory and the fewest
frames. The test of a volunteer's share of a 25 ms queue failed with two of the six settings, with no trend.

A reader that is behind for half a round trip has its credit withdrawn, so it holds about two bandwidth-delay products, not four. The sender's backlog then
stays at the bridge, which is why that is at most 1/16 of the free memory.

| Three runs each | Alone, Mbit/s | Beside six paused readers | Wire bytes to read 1 MB and pause |
|---|---|---|---|
| 200 Mbit/s, 60 ms: 0.2.0 | 158, 174, 170 | 41, 54, 51 | 18-23 MB |
| now | 173, 173, 144 | 169, 158, 167 | 4-8 MB |
| 100 Mbit/s, 330 ms: 0.2.0 | 64, 62, 63 | 8, 5, 7 | 16-18 MB |
| now, with a pool of 32 MiB | 71, 71, 48 | 13, 13, 19 | 4-6 MB |
| now, with the client's default of 128 MiB | 54, 64, 69 | 72, 70, 71 | 6-7 MB |

The runs of the last row overlapped; the others alternated with 0.2.0.

## Phones

Peak anonymous memory with 60 downloads that pause after 1 MB, and a pool of 6 MiB:

| One-way delay | 1 ms | 30 ms | 81 ms |
|---|---|---|---|
| The pool alone | 33.1 MB | 33.8 MB | 34.2 MB |
| Copy buffer from 64 to 32 KiB, gVisor's send buffer from 128 to 32 KiB | 25.6 MB | 24.7 MB | 24.6 MB |

Any stream may pause with all that it was granted, and acknowledged bytes cannot be dropped. So enough paused downloads fill any pool, and the others then run
at 64 KiB per round trip. A reserve for streams that have read much was considered and not built: it only postpones that.

## A node short of memory

Such a node granted 8 KiB from the read offset. That spans two blocks while a stream has one in reserve, so data was refused and resent. The shorter socket queue
exposed it: the bridge's memory pressure test went from 15 s to over 60 s. With the limit on a block boundary it takes 15 to 22 s.

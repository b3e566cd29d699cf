# Lossy and near origins cut steady slow readers

**Found by** two independent testers, of the bridge's flow control and of the connectors.

**Symptom.** Stock nginx with BBR ended downloads of 32 to 64 kbit/s at its send timeout of 60 s. No reader prefetched, and direct TCP served them all.
With 1% loss on the origin's link it cut 9 to 12 of 24. At 0.04 ms from the exit it cut 11 of 12, and at 0.9 ms 3 of 12. The lab's origins had neither property.

**Cause.** The [spool](../exit-window.md) read six windows in 50 s, of the window that the exit had asked for. We sampled both ends of 48 downloads with `ss`:

| Origin | Most unread bytes at the exit | The origin's send buffer | Cut of 8 |
|---|---|---|---|
| 100 ms | 47 kB | 677-705 kB | 0 |
| 4 ms | 46-67 kB | 414-635 kB | 0 |
| 1-3 ms | 47 kB | 483-829 kB | 0 |
| 0.04 ms | 65-72 kB | 1,451-1,866 kB | 4 |
| 80 ms, 1% loss | 126-553 kB | 677-1,665 kB | 1 |
| 20 ms, 3% loss | 185-415 kB | 663-1,154 kB | 2 |

- An out-of-order segment makes Linux enlarge an unlocked buffer to twice the most that was read in a round trip, plus the gap (`tcp_rcvbuf_grow`). The origin sends that much at once.
  The next read restores the small buffer, so the window stays closed until the whole backlog is read.
- A near origin's send buffer does not follow the window. Probably BBR's allowance for segmentation offload sets it; that was not traced.
- On a bridge whose spools were full, a stream needed 128 KiB of transit memory to use its client's, and many got none.

**Fix.** The spool's rate follows what the socket shows (`tuning.Backlog`): twice the largest backlog beyond the window, and up to 1.4 MB in inverse proportion to a round trip below 10 ms.
A stream that gets no memory at the bridge asks the client for room, and reads into that directly.

Single runs of the 48 readers, for 130 s (the first for 100 s). With `memory_limit_mib = 96`, twelve other downloads first fill the spools.

| Build | Cut, default memory | Cut, full spools |
|---|---|---|
| eab18fc4's tuning | 7 | 10 |
| The backlog, and 800 kB below 3 ms | 0 | 13 |
| **Also by the round trip, and without transit memory** | 0 | 0 |

The testers' cases then cut 0 of 24 and 0 of 12.

| Attempt | Result |
|---|---|
| A fixed 800 kB below 3 ms | Faster reads enlarged near send buffers to 2.46 MB, whose third is more than that. An origin at 4.7 ms waited 55 s |
| Reset `TCP_WINDOW_CLAMP` after each loss | We expected smaller flights. Send buffers were 552-1,050 kB with it and 594-1,506 kB without, the longest waits 40 and 45 s. Not worth a system call |
| Move every large backlog to the spool at once | That read raises the kernel's estimate, so the next loss opens a window of twice the size. It reached 890 kB, and [the bound](shrunk-window-causes-backoff.md) then dropped segments |
| Always read 1.6 MB in 50 s | Not built. Every slow reader would fill a spool |

**Cost.** A slow reader of such an origin holds more spool: 62 MB for the 48 readers after 130 s in the second build, against 17 MB after 100 s. On a full bridge that goes to the client, at up to 32 kB/s, and is lost if the user abandons the download.
A blocked stream makes one to three more system calls, at most every 10 ms.
Fast downloads did not change, in three alternating runs at a load average of 45 to 59 on the host. 20 MB took 4.56-4.64 s before and 4.50-4.86 s after from a far origin, 3.88-4.10 and 3.90-3.98 s from a near one,
and 4.61-5.04 and 4.52-5.14 s from a lossy one. The bridge used 1.41-1.87 and 1.63-1.83 s of CPU.

**What remains.** Without spool memory at either end, as on iOS with a full bridge, these origins still cut a slow reader.

**Test.** `TestLossyOriginKeepsWritingToSlowReaders`, `TestNearOriginKeepsWritingToASlowReader`, `TestPeerServesAReaderWhenTheNodeHasNoTransitMemory`.
The promise check's scenarios with slow and paused readers now have a lossy origin.

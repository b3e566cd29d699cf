# The package's `tcp_shrink_window=1` cut paused downloads

**Found by** an independent tester of the bridge's flow control. The fix for [small segments](small-segments-keep-window-open.md) caused it.

**Symptom.** An origin 100 ms away had written its file and closed. After a pause of 250 s, 6 of 8 downloads ended in a reset. After a bridge's pause of 45 s, audio stalled for about 40 s more,
and the origin cut 16 of 24 streams. With the setting off none was affected. The lab never set it, and the one test that did had no round trip.

**Cause.** With that setting Linux retracts a window that has segments in flight, and drops them. The origin then has a retransmission timer in place of a persist timer.
It ignores the reopened window until that expires, and gives up a closed socket after eight attempts.

**Fix.** The package sets 0, which also undoes the earlier release's setting at an upgrade, and `check` fails on 1. The lab's bridges and fronts apply the package's own file.

The exit bounds what the setting bounded. Input on a blocked socket makes it read the socket's memory (`SO_MEMINFO`):

| Memory | Action |
|---|---|
| Above four windows and 192 KiB, which is 280 KiB at first; 768 KiB more after a loss | The excess moves to the spool, which the bridge's budget covers, up to 2 MiB ahead of the reader |
| 192 KiB above that, in two checks in a row | The buffer is locked until reads have removed the excess. The kernel drops further segments |

So an origin of 120-byte segments backs off only after over 2 MB, or 370 kB without spool memory. A socket whose input is discarded is locked at once.

The tester's cases then cut 0 of 8 and 0 of 24, and no stream stalled.

| Attempt | Result |
|---|---|
| Lock at the first check above the limit | A lossy origin's flight passed it at once, and 18 segments of 48 downloads were dropped |
| The same limit after a loss | See [lossy origins](lossy-and-near-origins-cut-slow-readers.md) |
| Lock for a moment, so that the origin queues a whole unit of the window | Not built. Recent kernels answer a drop for lack of memory with a zero window, which is a retraction too |

**Cost.** Such a socket holds about 280 KiB of kernel memory, and at most 472 KiB plus what arrives in 20 ms, where the setting held it to 69 kB.
Out-of-order segments raise no event, so only `tcp_rmem` and `tcp_mem` bound a buffer that they alone enlarge, as before.

**Test.** `TestPausedReaderLeavesNoSegmentOfADistantOriginUnacknowledged` runs with the package's file, and fails with 1 in it. `TestSegmentsBelowTheWindowScaleTakeBoundedMemory`, `TestCheckRefusesWindowShrinkingOutsideATrial`.

# Small segments never closed the exit's receive window

**Found by** an independent test of the fix for [dropped segments](locked-buffer-drops-segments.md), which caused it.

**Symptom.** Fifty paused players, whose origin sent 320 bytes 50 times a second, made the exit's sockets hold 210 MB after 100 s and 1,044 MB after 380 s.

**Cause.** Linux rounds a window up to the unit of its scale, which a `tcp_rmem` of 32 MiB makes 1 KiB, and never shrinks it. With less than a unit for each
acknowledgement the window stays open, and the unlocked buffer grows.

**Fix.** The exit clamps the window to 8 MiB before it connects, which gives a unit of 128 bytes. The same case then held 4 MB after 100 s, in one run.

**Cost.** No stream's window at the exit exceeds 8 MiB.

**The rest.** Segments below 128 bytes still keep the window open. `net.ipv4.tcp_shrink_window=1` held the original case to 4 MB too.
We found no socket option that replaces it. With segments of 120 bytes, a socket with the lowest `TCP_WINDOW_CLAMP` still accepted all of 192 kB. A locked buffer stopped at 54 kB, but dropped segments, and the origin backed off.

On plain sockets that were not read for 240 s, an origin sent 120 bytes every 45 ms, 636 kB in all:

| Attempt | Kernel memory | Why we did not keep it |
|---|---|---|
| None | 917 kB | |
| Clear `TCP_QUICKACK` twice a second | 705 kB | The window stays open. With a segment every 20 ms it closes without this |
| Lock the buffer once it has doubled | 148 kB | The reader then needed 56 s to catch up, because the origin had backed off |
| No window scale | 91 kB | Every download is limited to 64 KiB in a round trip |
| `tcp_shrink_window=1` | 69 kB | It works, but is a setting of the host that needs root |

A socket with a window scale can refuse such segments only by dropping them, so we know of no fix that is left inside the process.
The package therefore shipped that setting. It [cut paused downloads](shrunk-window-causes-backoff.md), and the exit now bounds the memory itself.

**Test.** `TestSmallSegmentsCloseTheWindowOfAnUnreadSocket`.

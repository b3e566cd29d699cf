# A slow player's origin could write only at long intervals

**Found by** an independent test of applications. It is the rest of [an earlier bug](kernel-buffers-stall-slow-streams.md).

**Symptom.** Stock nginx, whose send timeout is 60 s, cut up to 1 of 8 downloads that were read at 64 kbit/s.

**Cause.** We sampled every socket of parallel players with `ss` once a second. The origin writes when a third of its send buffer has drained, and each later buffer adds its own step
to that interval. There were four causes.

| Cause | Fix |
|---|---|
| The exit's [locked buffer dropped segments](locked-buffer-drops-segments.md), and the origin backed off | It is locked only during a read |
| The application's kernel merges up to 17 loopback packets and frees them together. The proxy also refilled its unsent bytes only after half had gone. The stream was read in steps of up to 190 kB, or 500 kB with a large receive buffer | Until a stream has moved 2 MiB with no pause, the proxy writes packets of 2,776 bytes, and refills 32 KiB at a time |
| If the sender used the credit for such a step a few round trips late, the receiver took its reader for stopped and withdrew it. The exit read 244 kB while the proxy wrote 544 kB | A withdrawal leaves the credit that reads have returned |
| After a player had buffered 2 MiB, the exit's window jumped to 512 KiB at any rate | The window is two round trips of the rate over the last 2 MiB |

Longest interval between two writes of nginx, on a link of 10 Mbit/s, at load averages of 25 to 190 on 32 cores:

| Player; origin | Tunneled streams | Direct | Before | After |
|---|---|---|---|---|
| 8 kB/s; Reno | 32 | 20 s | 52 s | 31 s |
| 8 kB/s; BBR | 16 before, 64 after | 26 s | 51 s | 54 s once, otherwise 48 s |
| 3 MB at once, then 16 kB/s; Reno | 8 | 41 s | 69 s | 19 s |
| 3 MB at once, then 16 kB/s; BBR | 8 | 45 s | 39 s | 26 s |

CUBIC was not measured. We first lowered the limit on unsent bytes to 32 KiB instead. The tunnel then acknowledged less than 1 MB for an idle reader, so two checks of
stream endings failed.

**The rest** was fixed by [a spool](../exit-window.md). With BBR the origin's own step dominates, so 8 kB/s has little margin. At 4 kB/s it waits for 71 to 98 s, against 50 s directly. The tunnel takes its first megabyte at the full window, so the origin's send buffer reaches
0.7 MB instead of 0.5. A smaller buffer at the exit would slow every download from a distant origin, and was not enough:

| The exit's buffer | Longest interval of each of 16 streams |
|---|---|
| 40 KiB | 55 to 83 s |
| 24 KiB | 50 to 65 s |

In a later run with nginx, 4 of 6 streams were cut with the present 72 KiB, none with 24 KiB (42 to 55 s), and one with 8 KiB. Direct streams waited 30 to 42 s, at load averages of about 160.
So no size of that buffer is a fix.

We then made the other buffers smaller too. In each row 8 players read 4 kB/s for 330 s from a BBR origin that calls `sendfile` whenever its socket is writable. Direct streams waited 47 to 49 s, at load averages of 15 to 50.

| The proxy's unsent bytes | The session's initial window, gain and backlog | The exit's buffer | Longest interval of each stream |
|---|---|---|---|
| Unchanged | Unchanged | 72 KiB | 83 to 92 s |
| An eighth | Unchanged | 72 KiB | 62 to 105 s |
| An eighth | Half | 72 KiB | 57 to 112 s |
| Unchanged | Unchanged | 24 KiB | 42 to 63 s |
| An eighth | Unchanged | 24 KiB | 46 to 64 s |
| An eighth | Half | 24 KiB | 45 to 54 s |

Only the last stays under 60 s, and we did not keep it. The initial window is not negotiated, so a peer of an earlier release would exceed the smaller one, which ends the session.
A download of 1 MB from an origin 85 ms away also took 5.1 s instead of 2.0 s.

Shrinking the session's buffers by 1/16 of each read instead of 1/8 took the longest interval at 8 kB/s to 44 s, in 32 streams. We did not keep it,
because `TestDownloadFillsFixedLinks` then resent more than its limit on a link that pauses.

**Cost.** The window of a fast download at most doubles every 2 MiB. At 100 Mbit/s, 30 MB from an origin 160 ms away take 11.3 s instead of 8.6 s. Downloads of up to 1 MB,
uploads and an origin 8 ms away are unchanged. The proxy makes about 750 system calls for a stream's first 2 MiB.

Small packets left the proxy's send buffer smaller, so a stopping client delivered a complete direction of 700 kB but no longer one of 800 kB.
It now asks for a buffer of 1 MiB when it stops, and delivers 1 MB.

**Test.** `TestStreamIsReadInSmallStepsBehindASlowApplication`, `TestCreditOfASlowReaderRemainsUntilALateSenderUsesIt`, `TestReceiveBufferGrowsOnlyForAFastStream`,
`TestFlushEnlargesASmallLocalSendBuffer`. `TestWindowKeepsABBROriginWritingAt32Kilobits`.

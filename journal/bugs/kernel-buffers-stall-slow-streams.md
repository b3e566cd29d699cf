# Kernel buffers stalled slow streams past their senders' timeouts

**Found by** an independent test of applications.

**Symptom.** Stock nginx cut audio that was played at 64 kbit/s after 2 to 8 of 20 MB. On an uplink of 300 kbit/s, boto3 and WebSocket pings timed out. Both work directly.

**Cause.** Linux wakes a writer only when a third of its send buffer is free, and sizes that buffer by the congestion window, in segments. The exit's receive buffer grew
to megabytes in the first burst, and the origin's send buffer followed. At the proxy, loopback's 64 KiB segments gave an application a send buffer of 3 MB.

**Fix.** The proxy's listener has segments of 1,400 bytes and a receive buffer of 32 KiB. The exit's receive buffer is locked at 72 KiB until its stream has taken 2 MiB
with no pause of a second, and is locked again at such a pause.

| Attempt | Result |
|---|---|
| Lock the default of 128 KiB | Enough for an origin with Reno. With BBR its send buffer reached 1.2 MB, and 5 of 20 streams were cut |
| `TCP_WINDOW_CLAMP` as well | No smaller send buffer, and 5 of 8 were cut |
| Unlock with `SO_BUF_LOCK` alone | Tuning did not resume reliably: 30 MB from a distant origin took up to 14 s. Raising `SO_RCVLOWAT` for a moment restarts it |
| Lock 72 KiB | The send buffer stayed at 0.65 to 0.93 MB, and none of 16 streams was cut |

The fix was incomplete: with a Reno origin on a loaded host, nginx later cut 1 of 8 such downloads, after 2.1 MB.
[A second fix](origin-writes-in-large-steps.md) replaced the permanent lock and the kernel's tuning.

**Cost.** The first 2 MiB of a download move at about 45 kB per round trip between the exit and the origin. Medians of three, on a link of 100 Mbit/s and a loaded host:

| Round trip to the origin | 100 kB | 1 MB | 30 MB |
|---|---|---|---|
| 8 ms, before; after | 0.16 s; 0.16 s | 0.29 s; 0.30 s | 2.9 s; 3.0 s |
| 160 ms, before; after | 0.67 s; 0.68 s | 0.98 s; 2.3 s | 3.7 s; 8.2 s |

A kernel older than 5.14 cannot unlock a buffer, so the exit leaves it alone. Outside Linux the listener keeps the system's segment size.

**Test.** `TestReceiveBufferGrowsOnlyForAFastStream`, `TestListenerTakesLittleOfABlockedUpload`.

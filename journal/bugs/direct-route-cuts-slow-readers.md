# A direct route let the origin cut slow readers

**Found by** an independent tester of direct routes. 0.4.0 has it.

**Symptom.** On a link of 50 Mbit/s with a round trip of 40 ms, a stock nginx cut 9 of 9 steady readers of 4, 8 and 16 kB/s within 140 s. It cut none of 9 without Pathfrost. There was no fault.

**Cause.** The first burst into the local buffers made Linux enlarge the window of the destination's socket, and with it [the origin's send buffer](../exit-window.md). The exit limits that window, and a direct route did not.

**Fix.** A direct route reads through the exit's `ReceiveLimiter`, and its pipe passes the application's reader level. nginx then cut 0 of 9, in two runs.

**Cost.** Downloads start more slowly, because the window follows what the application has read. These are medians of five on that link, from one run before and two after:

| Size | Without Pathfrost | Before | After |
|---|---|---|---|
| 100 kB | 0.21 to 0.23 s | 0.22 s | 0.26, 0.27 s |
| 500 kB | 0.32 to 0.33 s | 0.32 s | 0.72, 0.74 s |
| 5 MB | 1.06 to 1.07 s | 1.07 s | 1.73, 1.66 s |

With no delay, three alternating runs on a busy host gave 241 to 298 MB/s before and 264 to 362 after behind TUN, and 490 to 531 and 539 to 787 through SOCKS5.
[The exit's spool](direct-route-lacks-a-spool.md) has since removed that cost, except on phones and with `metered`.

**Limit.** An origin with BBR and a round trip of 0.05 ms still cut 1 of 3 readers of 8 kB/s, of which plain TCP lost none. Only Linux limits the window.

**Test.** `TestDestinationWindowStaysSmallForASlowReader`.

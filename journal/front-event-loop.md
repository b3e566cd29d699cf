# The front on an event loop

## Problem
With `net/http` a front took 0.6 cores and 1,340 MiB for each 10,000 users, and three times the CPU time with standbys on many machines. The target was 0.3 cores and 350 MiB.
At 400,000 users that is 24 to 72 cores and 52 GiB, against 12 cores and 14 GiB.

## Roofline
10,000 users and their 7,500 relays cause 580 replies and about 20 TLS handshakes a second, and PINGs. System calls and cryptography for them take about 0.12 cores (*estimate*).
A connection needs about 7 kB in `crypto/tls`, so 17,500 need 120 MiB.

## Options
| Option | Result, for 10,000 users |
|---|---|
| `net/http` | 0.59 cores, 1,340 MiB |
| Only HTTP/1.1 for relays | A prototype took 0.40 cores and 550 MiB. Without PING a dead connection is found later, and browsers cannot choose. Not built |
| nginx in front | A prototype took 0.20 cores and 620 MiB for nginx alone. It cannot rank TLS handshakes |
| `http2server`, with a goroutine for each connection and request | One run on a busy host: a quarter less CPU time than `net/http`, and 630 MiB |
| **`http2server` on `eventloop`, with callbacks for held requests** | 0.35 cores, 320 MiB |
| A TLS record layer of our own | Would halve the 14 kB of a connection. Not built: a public port should keep the standard library's |

The last step also removed wake-ups, each of which costs about 150 µs on a virtual machine. They were not measured apart:
- Links to bridges are on the loop, and all bridges send their heartbeats at the same multiples of the wall clock.
- An idle front measures its scheduling delay every 50 ms instead of 10.
- A relay sends no PING right after a reply.

The collector runs at 25% growth, and at 50% while CPU time is short.

[The first hand-written server was withdrawn](memory-budget.md) because it had no total for memory. This one charges the same budget as `net/http` did, and passes the same tests of stalled peers.
HTTP/1.1 and the site's handlers still run in `net/http`'s types, on goroutines.

## Result
Builds alternated three times on an otherwise idle virtual machine with 32 EPYC cores, at 17-21% CPU. The front had four threads.

| Load | Cores before | After | MiB before | After |
|---|---|---|---|---|
| 8,000 users, 6,000 relays | 0.48, 0.47, 0.48 | 0.28, 0.27, 0.30 | 1,056, 1,083, 1,069 | 255, 254, 254 |
| 60 bridges, no carrier | 0.09, 0.09, 0.09 | 0.05, 0.05, 0.04 | | |
| 8,000 idle standbys | 0.29, 0.29, 0.36 | 0.14, 0.13, 0.14 | 757, 738, 773 | 162, 159, 159 |
| Each with a ping every 2 s | 0.59, 0.57, 0.59 | 0.25, 0.22, 0.26 | | |
| Each with a message every 10 s | 0.75, 0.61, 0.68 | 0.31, 0.29, 0.38 | 817, 809, 814 | 173, 172, 174 |
| 500 calls without relays | 2.35, 2.19, 2.32 | 1.52, 1.29, 1.27 | | |

**The cores are still missed**, at three times the roofline. The profile is flat: system calls 21%, the scheduler 16%, the collector 13%, handshakes 6%.

## Wrong guess
Counting every connection with an unfinished request as busy let stalled peers keep new connections out. Only a request that has reached its handler counts.

## Not adopted: the same loop for brokers
A broker reads HTTP/1.1, which nginx sends, with an epoll loop of its own. Moving it to `eventloop` removed about 165 lines. One broker with 8,000 relays shared three cores with
the generator, and the builds alternated at 36-48% host CPU.

| | Its own loop | `eventloop` |
|---|---|---|
| KiB for each held poll | 4.1, 4.0, 4.0 | 5.8, 5.7, 5.9 |
| CPU µs for each match, at 2,000 a second | 522, 464, 501 | 394, 407, 419 |
| The same at 5,000 a second | 314, 281, 305 | 293, 305, 284 |

It saves CPU time only at low rates, where a broker has enough, and costs 40% more memory. The saturated rate was not measured.

## Raw calls towards the brokers
A later profile had 14% in the runtime's monitor thread, which every ordinary system call on a link to a broker woke. Those links now use package `rawconn`.
In simultaneous runs on three shared cores, the front took 0.190 cores instead of 0.198 with 4,000 users, and 0.159 instead of 0.181 with 3,000. The first pair's ramp overloaded the generator and its mock brokers, and requests failed in both.

Just before that, on a host at 45% CPU, a front took 0.36 to 0.39 cores for 10,000 users, against 0.64 to 0.67 for 0.3.2. **The target of 0.3 is still missed.** What is left is waking threads (20%), the collector (12%) and TCP.

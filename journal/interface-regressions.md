# Each interface beside eab18fc4

## Problem

[One budget of buffers](bugs/paused-direct-downloads-slow-others.md) had slowed direct routes unnoticed. We timed SOCKS5, the HTTP proxy and TUN, through the tunnel and on a direct route, to find any other such loss.

## With no emulated link

curl and nginx, with every program on two cores. These are the medians of three alternating runs, in milliseconds, as eab18fc4 / now. Single runs varied by up to a factor of three.

| | 1 kB | 100 kB | 1 MB | 300 MB down (tunnel: 50 MB) | The same up |
|---|---|---|---|---|---|
| Direct, SOCKS5 | 0.59 / 0.76 | 1.5 / 1.8 | 5.3 / 6.6 | 416 / 487 | 487 / 607 |
| Direct, HTTP | 0.61 / 0.76 | 1.1 / 1.2 | 5.1 / 5.5 | 397 / 407 | 607 / 593 |
| Direct, TUN | 0.74 / 0.74 | 1.2 / 1.3 | 4.7 / 4.8 | 1,227 / 1,026 | 1,147 / 1,222 |
| Tunnel, SOCKS5 | 2.3 / 2.3 | 12 / 15 | 52 / 38 | 918 / 835 | 878 / 947 |
| Tunnel, HTTP | 2.3 / 2.0 | 12 / 13 | 21 / 24 | 792 / 794 | 893 / 860 |
| Tunnel, TUN | 2.3 / 2.4 | 12 / 12 | 34 / 40 | 890 / 955 | 972 / 1,112 |

A direct route now passes a pipe, which is one more copy. That probably costs the 0.15 ms of a new connection and the fifth of an upload through SOCKS5, at 500 MB/s. We left it: the pipe gives direct routes the exit's endings.

## At 50 Mbit/s and a round trip of 100 ms

Each figure is the range, in seconds, over the three interfaces and three runs, of a median of three transfers. "Before" is one run. `metered` used SOCKS5 only. The second run of each version shared its two cores with four other labs.

| | 100 kB | 1 MB | 5 MB | 6 × 500 kB | 20 × 100 kB | 3 MB up |
|---|---|---|---|---|---|---|
| Tunnel, eab18fc4 | 0.60-0.61 | 1.01-1.13 | 1.72-2.38 | 1.12-1.57 | 0.76-0.85 | 1.75-1.83 |
| Tunnel, now | 0.60-0.62 | 1.00-1.13 | 1.70-3.25 | 1.10-1.64 | 0.73-0.94 | 1.70-1.80 |
| Direct, eab18fc4 | 0.52-0.53 | 0.86-0.88 | 1.64-1.76 | 1.07-1.30 | 0.65-0.88 | 1.81-1.90 |
| Direct, before | 0.53-0.54 | 0.91-0.93 | 1.68-1.69 | 1.30-1.45 | 0.73-0.76 | 1.81-1.82 |
| Direct, now | 0.53-0.54 | 0.90-0.97 | 1.61-1.77 | 1.13-1.39 | 0.71-1.12 | 1.81-1.84 |
| Direct with `metered`, eab18fc4 | 0.52-0.53 | 0.87-0.90 | 1.62-1.73 | 1.09-1.36 | 0.61-0.65 | 1.82-1.91 |
| The same, before | 0.64 | **2.09** | **3.54** | **1.81** | 0.70 | 1.81 |
| The same, now | 0.54-0.55 | 0.91-0.94 | 1.62-1.71 | 1.13-1.35 | 0.71-0.76 | 1.81-1.84 |

## Decision

- `metered` had [16 MiB of spool](bugs/direct-route-lacks-a-spool.md), which allows no reservation, so every download started slowly. It now has the default.
  The cost falls on a reader that prefetches up to 1 MB and then slows down: it is read ahead at up to 32 kB/s, which is wasted if it stops early. Plain TCP cuts most such readers.
- The default rose from 256 to 384 MiB, so that six connections hold a reservation, and not four.

## What remains

A direct download of 1 MB takes 0.05 s longer than with eab18fc4, and 20 small ones 0.1 s. Their windows start small, which [keeps slow readers from being cut](bugs/direct-route-cuts-slow-readers.md).
The mobile package without `SpoolMiB` keeps the slow start on Linux 5.14 and later.

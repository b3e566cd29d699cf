# A total memory budget for HTTP listeners

The budget remains. HTTP/2 has since moved to [an event loop](front-event-loop.md).

## Problem
The hand-written HTTP/2 server bounded each connection at 512 KiB, so 1,350 connections with unfinished requests crashed a front
that had 1 GiB. Stalled responses escaped even that bound. No listener had a total.

## Options
| Option | Result |
|---|---|
| Watch the live heap | Not built. It lags by a collection, names no culprit, and on a bridge mixes handshakes with sessions |
| Charge in a wrapper around the handler | Not built. `net/http` answers malformed requests itself, and flushes after the handler has returned. 100 connections with such stalled errors held 233 MiB |
| A write scheduler from `x/net/http2` | Sees every stream, but is deprecated |
| Estimate from bytes and frame headers (kept) | Six kinds of stall hold 0.7 to 1.0 times the budget, against 2.7 to 32 times without it |

The bridge speaks only HTTP/1.1, and a WebSocket leaves its budget. The brokers keep the hand-written server on their private port, where
one connection holds thousands of polls. It lost its `net/http` adapter, streaming and drain, and charges the same kind of budget.

## Wrong guesses
- **Closing a socket frees its memory.** With 3,000 connections sending at once, the front still crashed at 1 GiB. TLS had buffered hundreds
  of requests of each evicted connection. Reads now fail after an eviction and wait until evicted connections have ended: the peak was 480 MiB,
  and for stalled errors 350 MiB instead of 735. The two changes were not measured apart.
- **A connection that has ended is garbage.** The reproduction's 3,000 connections passed, at 311 MiB and rising; 5,700 ended the front, twice, with under 500 open.
  Go 1.26 stops an HTTP/2 connection's idle timer and then closes its streams, which restarts the timer. It held about 60 kB for five minutes, also for each relay that vanished
  during a poll. The server now has its own idle timer, and 18,000 such connections peak at 114 MiB. An idle connection now ends without a GOAWAY.
- **Evicting the least recently used connection is enough.** With 17,500 connections on 2 GiB it closed held polls. Their relays reconnected
  and displaced others.

| Policy | Cores | Peak MiB | Replies a second, of 577 | Failures |
|---|---|---|---|---|
| Least recently used | 3.8 | 1,594 | 209 | 53,162 |
| Idle connections first | 3.9 | 2,356 | 199 | 72,365 |
| New and idle ones first, and half the charge for headers (kept) | 1.1 | 1,185 | 576 | 0 |

Refusing newcomers would let one host hold the budget with small unfinished requests, so a large prefix gives way once memory is short.

## Cost
| | Hand-written | `net/http` with the budget |
|---|---|---|
| Cores for 10,000 users (not alternated) | 0.61, 0.58, 0.56 | 1.05, 1.02, 1.10 |
| Peak MiB (not alternated) | 568, 582, 573 | 1,337, 1,326, 1,321 |
| Surge on one thread, matches a second (alternated, host 44% busy) | 1,636, 1,810, 1,770 | 863, 554, 570 |
| Surge, refusal p99, ms | 292, 121, 152 | 431, 485, 394 |

The steady figures are near those of plain `net/http` in [front-memory.md](front-memory.md). The budget's own share was not measured.

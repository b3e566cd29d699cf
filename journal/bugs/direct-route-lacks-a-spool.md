# A direct route started slowly, and still let the origin cut readers

**Found by** an independent tester of [the limited window](direct-route-cuts-slow-readers.md).

**Symptom.** With 1% loss, a stock nginx cut 3 of 8 steady readers of 4 kB/s within 165 s, and none over plain TCP. Downloads took up to three times as long as over plain TCP.

**Cause.** A direct route had the exit's window without its spool. The spool covers the backlog after a loss, and a reservation of it lets the window grow early.

**Fix.** On Linux a direct route reads through a `tuning.Spool`, which a timer fills while a write blocks. The event loop was not used: it would have replaced the reads and writes of every system.

Each run had 20 readers of 4 to 16 kB/s, behind TUN and through the HTTP proxy, at 50 Mbit/s and a round trip of 40 ms:

| Cut readers | Plain TCP | Before | After |
|---|---|---|---|
| No loss | 0 of 20 | 0 of 20 | 0 of 20 |
| 1% loss | 0 of 50 | 3 of 40 | 0 of 60 |
| After a prefetch of 256 kB | 20 of 20 | 4 of 20 | 0 of 20 |

These are medians of three through SOCKS5, in seconds, from one run each. HTTP and TUN were similar.

| Round trip; size | Plain TCP | Before | After |
|---|---|---|---|
| 40 ms; 300 kB | 0.28 | 0.57 | 0.30 |
| 40 ms; 1 MB | 0.40 | 1.00 | 0.42 |
| 200 ms; 1 MB | 1.71 | 4.93 | 1.78 |
| 200 ms; 5 MB | 2.63 | 7.80 | 2.59 |

With no delay, three alternating runs on a busy host gave 236 to 515 MB/s for 0.4.0, 334 to 531 before and 459 to 493 after.

**Cost.** Slow readers can hold a further 256 MiB, and are read ahead at up to 32 kB/s, which is wasted if they stop early. `metered` therefore gets 16 MiB, which allows no reservation, and keeps the slow start.

**Limit.** Phones have no memory for a spool, and behave as before. Four downloads can hold a reservation at once, and further ones start slowly.
[Phones with `SpoolMiB`](direct-route-without-a-window-limit.md) and [`metered`](../interface-regressions.md) have since got that memory, and six downloads a reservation.

**Test.** `TestDestinationIsReadAheadOfABlockedReader`, `TestIdleDestinationFreesItsReservation`.

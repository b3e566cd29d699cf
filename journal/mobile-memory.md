# Memory of blocked transfers on a phone

## Problem

iOS ends a network extension at 50 MiB. Each blocked transfer took about 175 KiB outside `BufferBytes`, so [about 200 were fatal](bugs/mobile-memory-per-connection.md).
The earlier report concluded that the session's initial window of 64 KiB must be negotiated. That was wrong: a receiver may already lower its limit, and refuse data, with any bridge.

## Steps

The figure is the peak of anonymous memory with 800 blocked transfers, or the count at which it passed 50 MiB. Each is one run, on two saturated cores.

| Change, cumulative | Downloads | Uploads |
|---|---|---|
| 5081176 | 213 | 249 |
| A strict pool of 9 MiB, which counts all but one block of each stream. The stack's send buffer follows the application's window, its receive buffer has 12 KiB, and copy buffers 2 KiB | 731 to 763 | 41 MiB |
| A pool of 6 MiB. GC at 50%, with a memory limit of 40 MiB instead of 16 | 48 MiB | 49 MiB |
| With a full pool, credit is one read of 4 KiB, granted when the reader returns. No write exceeds the peer's window | 45 MiB | 47 MiB |
| With a full pool, a write ends with its block. A limit of 42 MiB, beside three other tests | 47 MiB | 41 MiB |

With 500 it is 35 and 34 MiB. What remains for each transfer is about 14 KiB of goroutine stacks, 9 KiB of state, and 12 KiB of data.

The old limit of 16 MiB included 7 MiB of the runtime's own, so the collector ran about 70 times a second with 60 connections. Three transfers of 20 MB at a round trip of 45 ms, with all roles on two cores:

| | Download, Mbit/s; CPU | Upload, Mbit/s; CPU |
|---|---|---|
| Before | 48-56; 124-163 ms/MB | 31-39; 225-272 ms/MB |
| After | 83-98; 45-55 ms/MB | 49-55; 127-141 ms/MB |

## Not chosen

- A small fixed send buffer in the stack. With fewer segments in flight than the peer acknowledges together, each write would wait for a delayed acknowledgement, and iOS could not be measured.
- A count of blocked connections that selects the buffer sizes. Connections that open first and block together would all have the large ones.
- An event-driven splice behind TUN, which would save the stacks. It needs a second implementation of the event loop's driver.

## Cost

Acknowledged bytes cannot be dropped, so paused transfers keep their part of the pool. After about 60 of them the others fall from 64 KiB towards 4 KiB per round trip.
A single download's window is 2 MiB instead of 3. A session's full 1,024 blocked downloads were not run, and would need about 55 MiB. Connections are [now limited to 512](bugs/mobile-exceeds-the-ios-limit.md).

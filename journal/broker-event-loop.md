# The broker keeps its own epoll loop

## The problem
The broker reads HTTP/1.1 connections, which nginx uses, from one epoll loop per core. That code has 220 lines with its portable twin, and predates
`netutil/eventloop`, on which bridges and fronts run. One loop would be less to maintain, if it cost nothing.

## Options
Commit 7b89027f moves the broker to the shared loop, and removes about 160 lines. The next commit reverts it.

`broker-compare` ran without Snowflake and with three phases, on 4 pinned cores of 32, at 17 to 22% host CPU. The two builds alternated.
The host took CPU time from the first pair.

| Figure | Own loop | Shared loop |
|---|---|---|
| Matches a second, 150 offers in flight | 10,800, 12,800, 13,100 | 10,100, 12,100, 11,700 |
| The same, 350 | 12,700, 18,000, 17,800 | 13,300, 18,700, 16,600 |
| The same, 750 | 11,200, 14,500, 14,700 | 11,900, 16,900, 15,600 |
| CPU per match with 350, µs | 287, 211, 218 | 290, 209, 237 |
| Match latency p99 with 150, ms | 23, 17, 15 | 26, 21, 23 |
| The same, 750 | 114, 98, 94 | 97, 76, 77 |
| KiB per held poll, of 15,000 | 2.4, 2.2, 2.3 | 4.0, 4.0, 4.1 |

The guess was that the shared loop's one queue would limit the rate. It did not: the peak is the same, and it is a little better beyond the peak and worse below it.

## The choice
The own loop stays, for its memory. It keeps only a descriptor for each connection. The shared loop keeps Go's `net.Conn`, with its poller's record,
and adds a task and a socket. For a node behind nginx that holds 20,000 polls, that is 33 MiB more. A `Socket` on a bare descriptor might close the gap, but would put a second kind of socket
into the code that every bridge runs. It was not tried.

The shared loop also ends a connection whose unsent bytes exceed 128 KiB. The port had to exempt a single write, for a large response.

# What a front's connections cost

The public port [returned to `net/http`](memory-budget.md), and has since moved to [an event loop](front-event-loop.md).

## Problem
At full size the fronts took 0.9 cores and 1.7 GiB for each 10,000 users, about fifty times the brokers' memory. The target was 0.5
cores and 0.6 GiB. `BenchmarkFrontCost` reproduces it on one machine with 17,500 TLS connections: 0.89 cores and 1,389 MiB.

A heap profile showed no leak, only `net/http`'s cost for each HTTP/2 connection: 426 MB of stacks (two goroutines for a connection,
one of them grown by the handshake, and a third for a held poll), 69 MB of HPACK tables and 79 MB of TLS buffers. The collector doubles
the heap, and counts stacks when it does. No function had more than a quarter of the CPU time; system calls and the scheduler's
wake-ups had the most.

## Options
Single runs on a shared 32-core host with load averages of 60 to 140. Memory repeats within 5%. CPU time varies by about 0.1 cores
with the host's load, so only the last three rows, which ran at the same time, compare finely.

| Version | Cores | Peak MiB |
|---|---|---|
| `net/http` | 0.89 | 1,389 |
| `net/http` with `GOGC=25` | 1.13 | 1,047 |
| `http2server`, with the handshake on a goroutine of its own | 0.67 | 719 |
| The same, keeping no output buffer while idle | 0.58 | 691 |
| And one PING for each native relay's poll instead of three | 0.52 | 707 |
| And `GOGC=50` (kept) | 0.54 | 590 |

The last run counted 177 requests without an echo; the benchmark did not yet tell refusals in the ramp from failures. Three later runs
had neither.

| Not built | Reason |
|---|---|
| Offer only HTTP/1.1 | Without PING a client needs 3 s to notice a dead connection instead of 0.5 s, and that adds to a stall |
| Close idle clients' connections | Each resume would start with a handshake, and repeated handshakes draw attention |
| A smaller HPACK table for requests | A client may use the default size before it has seen the setting |

Tuning `net/http` was the first plan, because a hand-written server on a public port is a risk. It could not come near the target. The
broker already had such a server, so that one became the shared package `http2server`, and gained what a public port needs: reset
streams count until their handlers end, incomplete requests and unsent output are bounded, and each has a timeout. The price is that
its SETTINGS differ from Go's, which an active prober can see; such a prober could already post to `/v1/relay`. No conformance suite
was run. Go's client, Chromium and Firefox work with it.

The longer PING interval means that a native relay notices a dead connection after up to 16 s instead of 10 s.

What remains is about 16 KB of live heap and 6 KB of stack for each connection, half of it inside `crypto/tls`. The CPU target was
missed by about 0.08 cores on a busy host: a fifth is handshakes, and most of the rest is one wake-up and two system calls for each frame.

## Old and new, alternately
The host was 73% to 89% busy, so several of these runs are above the 80% at which timings stop being reliable.

| Figure | Before | After |
|---|---|---|
| Steady cores (before: three PINGs a poll) | 0.77, 0.83, 0.83 | 0.61, 0.58, 0.56 |
| Steady peak MiB | 1,323, 1,399, 1,360 | 568, 582, 573 |
| Surge on one thread: refusal p99, ms | 289, 349, 390 | 235, 136, 156 |
| Surge: matches a second | 1,492, 1,082, 1,108 | 1,735, 1,776, 1,768 |

An earlier surge series was discarded: another process exhausted the host's memory, and the generator itself ran up to 42 s late. One
of its runs of the new front left 4,526 offers unanswered; another, with the host 47% busy, had a refusal p99 of 62 ms.

## The client towards the brokers
It had only been measured together with other changes. `BenchmarkSend` measures it alone, against the same interface on
`x/net/http2` (the commit "Try the library's HTTP/2 client towards the brokers"). The figures include the broker's server and the
calling goroutine; the runs alternated.

| Client | CPU µs for a request | Bytes for a held poll |
|---|---|---|
| Own | 24.8, 26.0, 24.1 | 5,031, 4,945, 5,223 |
| Library | 60.7, 60.5, 57.3 | 15,703, 15,781, 15,867 |

The own client stays: the library would add about 77 MiB for each 10,000 users.

## A test that had been loosened
`TestSessionsReachBrokerThroughSurge` accepted a refused handshake for a client that was already connected, "on a slow host". That was a
fault of the product. While a PING was late, new requests avoided the connection and dialed, and the overloaded front refused the dial.
They now fall back to the late connection, and the test is strict again.

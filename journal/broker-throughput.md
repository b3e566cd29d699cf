# Broker throughput and memory

**Problem.** One node should make twice the matches per second of Snowflake's broker, in half the memory per held poll, over
HTTP/1.1, although each offer costs a key exchange. 24,000 matches a second on 4 cores is 166 µs each.

Figures here are CPU time on a shared 32-vCPU AMD EPYC host at 40 to 85% load, where the same code varies by a factor of two from
minute to minute. Variants were therefore compared by running both at once. Figures from separate machines are in `docs/performance/broker.md`.

## Roofline

A match is two requests and two replies. From a profile at 10,300 matches a second, with the host at 57%:

| Part | µs per match | Avoidable |
|---|---|---|
| X25519 | 32 | only without a key exchange per offer |
| HPKE key schedule: 9 HMACs and 8 KB of allocation in `crypto/hpke` | 20 | only by writing our own |
| Two reads and two writes on loopback TCP | 42 | only by multiplexing, as HTTP/2 does |
| **Floor** | **94** | |
| Pool, limiters and timers: about 35 map operations, mostly cache misses | 35 | in part |
| Symmetric sealing and parsing | 20 | little |
| Scheduler and collector | 18 | in part |
| The rest, with refusals | 20 | |
| **Measured** | **187** | |

Snowflake's broker does no cryptography and three `net/http` requests. On separate machines it took 260 to 400 µs a match, and X25519
alone took about 55 µs there, so half of Snowflake's cost is near our floor.

## Changes

| Change | Gain alone |
|---|---|
| A handler that returns at once and responds later, in our own server | 12 to 13 KiB per HTTP/1.1 poll, against Snowflake's 26.5 on `net/http`; 1.9 KiB over HTTP/2 on separate machines |
| CIRCL's X25519 through `ecdh.KeyExchanger` | 56 to 34 µs per exchange |
| Collector headroom that follows the allocation rate, from 50% when idle | 9.9 KiB per poll; its CPU gain was lost in the noise |
| Requests on pooled goroutines, waits on fresh ones | 7.8 KiB, and 1 to 3% of CPU time. The guess that cold stacks were the cost was wrong. Replaced by the next row. |
| One epoll loop per core, a header parser without a map, pooled reply buffers | 4.4 KiB and 22% of CPU time |

The first admission rule refused a request when the queue's oldest job was 20 ms old. One collector cycle was enough for that:
16% of 8,000 offers a second were refused at 1.8 of 4 cores. A queue must now stand for 100 ms first.

At low rates the cost per match doubles, because each request wakes a sleeping thread.

## Saturating both brokers

The first comparisons gave 1.1 to 1.5 times Snowflake's rate, and blamed the generator. That was half right. With a cheap generator
the broker still stopped at 10,000 matches a second, refusing offers from a standing queue while it used 2.6 of its 4 cores. Its
workers were asleep on the mutex: `sync.Mutex` parks after about 1 µs, and waking a thread in a virtual machine takes longer than
a request.

Variants ran in turn on 4 pinned cores, with 350 offers in flight, on a host whose other cores were busy. Each row adds to the last.

| Variant | Matches a second | Cores in use | µs per match |
|---|---|---|---|
| Cheap generator, old broker | 10,500, 12,800, 11,600 | 2.6 to 2.9 | 245, 228, 243 |
| Spin for up to 50 µs before parking; also the announcements of hand-outs | 19,300, 16,200, 18,700 | 3.4 to 3.8 | 196, 211, 203 |
| Raw system calls for non-blocking reads and writes | 16,600, 21,200, 20,000 | 3.9 | 234, 182, 192 |
| Load spreading and the match histogram, which cost time | 17,600, 17,800 | 3.9 | 223, 216 |
| One record per prefix instead of three maps; the poll limiter outside the mutex | 19,400, 19,200 | 3.8 | 202, 197 |

Only the spinning is clearly outside the noise. In the third row's profile, X25519 is 19%, the HPKE key schedule 10% and the kernel 23%,
so the floor is half of the total. Spinning is 9%, the matching logic about 13%, and allocation and collection 12%.

Two full comparisons gave ratios of 1.7, 2.4, 2.3 before the last row and 2.0, 2.3, 2.1 with it, by alternate pairs. The scenario divides
our worst run by Snowflake's best, and got 1.73 and 1.84. Offering a fixed rate had wasted up to a fifth of the CPU on refusals, so it
now raises the number of offers in flight instead.

## Not tried

- A credential for returning clients, like a relay's, would remove the key exchange from resumes, spares and retries, which are
  most real offers. It would let a front tell new clients from returning ones, and the operator's load needs under one core a node.
- AVX-512 IFMA can do several X25519 operations at once, but it would be our own cryptographic code.
- HPKE's one-stage SHAKE key schedule would save about 6%, but it is a draft.
- Sharding the pool would remove the spinning, and make every search and count visit each shard.

The raw system calls were later removed: their gain in the table above is within the spread of the runs.

## The collector's pacer, alone

The pacer raised `GOGC` from 50 to as much as 800 with the allocation rate. One node with 4 threads held 20,000 polls and made 6,000 matches
a second. Both builds ran at the same time, three times, on a host at 80 to 91% CPU.

| | Pacer | The runtime's default |
|---|---|---|
| CPU per match (µs) | 263, 248, 286 | 264, 249, 292 |
| Peak memory under load (MiB) | 169, 179, 170 | 129, 126, 128 |
| Peak memory when idle (MiB) | 54, 58, 65 | 54, 54, 53 |
| Broker's share of latency, p99 (ms) | 40, 10, 5 | 50, 40, 5 |

It saved at most 2% of the CPU time and took a third more memory, and the latencies are within this host's noise. It was removed.

# Load-testing the broker

## Problem
The broker's promises must hold for 60,000 relays and 800,000 clients, and a test that is slower than the broker reports its own
queues as the broker's faults.

## Design
- **The real requester code.** Each simulated host is a `signaling.Relay` or `signaling.Client` on the front's own balancer. A
  hand-written client with pre-sealed offers would be cheaper, but would test another client. Only the key exchange and the
  HTTP/1.1 transport are replaced; see the last section.
- **Relays accept anything.** A real relay declines offers beyond its capacity and drops stale ones, so checks of P4 and P5 could
  never fail. The simulated relay takes them all. A unit test breaks each promise once and expects the report.
- **No channel between machines.** Parts share a scenario and a start time. The descriptor's fingerprint field carries the offer
  ID and timings, so a match across two generators is still checked. A partition is blackhole routes that each node adds itself.
- **Sessions stay in one process**, since they must see their relays die. This is the limit in a site loss: 11,000 offers a second
  leave that generator up to 0.9 s behind.

## What the generator got wrong
| Symptom | Cause | Change, and its gain |
|---|---|---|
| Arrivals 15 s late in a site loss, on a busy host | Each arrival waited its own turn at one mutex | All due arrivals share a turn. 0.2 s on the next run, on a quiet machine |
| Four polls "36 s old" after a pause | The age included a registration stuck on the paused node | Register first |
| 5,000 broken promises in a surge, 3,800 in a node kill | One collection took 31 s, 73% of it in `runtime.adjustsudogs`. Our reading: moving the stack of a goroutine that waits for a mutex walks the list of all waiters | `GODEBUG=gcshrinkstackoff=1`: collections of 0.5 s, and 0 violations. Huge pages went in with it |
| 1.2 s late with the collector off | Page faults on fresh memory were about 40% of CPU time in these virtual machines | Huge pages and touching memory first: 0.18 s late, and resume p99 from 4.8 to 1.0 s |
| Pathfrost at 0.8 times Snowflake, using 2.4 of 4 cores | The generator, which pays for sealing, ran on the broker's cores | Pin it to the others. The ratio stayed near 1 until the broker changed |
| Snowflake made no match | It rejects an answer without `a=candidate` | |
| P7 "broken" by a hand-out 8 ms before the offer's timeout | No relay could have answered | Exempted, then restored: the exemption trusted the broker's `no_answer` at any offer age, and so passed a broker that gave up 50 ms after a hand-out. The broker now stops handing out before its deadline |

Wrong guess: that one packet per HTTP/2 frame was the main cost. Batching the balancer's writes gave 9,000 against 9,300 matches a
second on one node, and 19,300 against 21,200 on three, which is within the noise of these machines.

## What it found in the broker
- Pauses of 1 to 2 s lost 13 matched offers a run: the client waited at the fallback home while answers went back to the first.
  `kill -9` and a 45 s pause did not show it.
- After a crash, 19,000 losing hand-outs were never cancelled; 1,600 after the fix.
- In a partition the front still reaches every node, so an answer finds its isolated home only one time in three.
- Under a site loss, a reposted answer can take longer than the 1.5 s for which a retried offer waits.
- A `no_answer` refusal comes after 5 s. When that reply was dropped, the retry got another 5 s, so the client waited 10.1 s
  against P6's 10 s. With 60 relays, a half-life of 200 ms, silent exits and half the replies dropped, 102 of 399 refusals did.
- With `net/http`'s parser and the standard X25519, a match cost as much CPU as Snowflake's (265 against 260 to 320 µs). With
  epoll loops and CIRCL it costs about half.

## The most loaded relays are the open ones
Open relays are 10% of the pool and carry 18% of the sessions, so "the 8,000 most loaded" takes 41% of them, and fewer open slots
remain than symmetric clients. No broker can then serve 99% in 2.5 s. The literal scenario is kept, and a second one takes the same
share of each class, as a real site would.

## The front is the next limit
`pathfrost front` keeps a `net/http` handler and an HTTP/2 client stream for each poll: 42 KB, against the broker's 2. At 6,000
offers a second one front fell behind, took its own delay for stalled brokers, and resent 98,000 requests. It had a limit on
requests but none on CPU time. See [front-overload.md](front-overload.md).

| Load through that front, on 8 cores | Result |
|---|---|
| 60,000 polls, 80,000 sessions | No violation. 2.3 cores and 2.6 GB; p99 198 ms, or 30 ms and 5.7 GB with `GOGC=400` |
| 1,900 new sessions a second | No violation; p99 0.85 s |

## Making it cheap enough
On 9 shared cores the full-size site loss collapsed: arrivals 5 s late, every offer hedged, and 2,295 broken promises with a kill.

- **Reused HPKE contexts.** A sender does two X25519 operations. `crypto/hpke` cannot copy a context and CIRCL can, so the generator
  copies one of 1,024. Precomputing a fresh one for each offer would take minutes. CIRCL's copy aliases its input, sequence number included.
- **HTTP/1.1 in the caller's goroutine**, for both brokers alike.
- **A heap mapped in advance** on huge pages, and collected only when full. That takes seconds, so the generator now chooses the start time.

They went in together, so their separate gains are unknown: the lag fell from 5.3 s to 0.13 s at p99. The full-size surge still needs
11 cores. On 9 it ran 8 s late and did not recover, with 1,847 missed windows; that run measures the generator.

The P7 check no longer exempts slow relays, and an answer that is delivered and cancelled fails the run. The brokers' own histograms
and the generator's view are both reported and both limited: the first omits time in socket buffers, and the second adds the generator's.

## Running the real policies

The generator had its own copy of the client's and the relay's logic. It now drives `policy.Policy`, `relay.RunPollLoop` and the owner's
`feedback.SessionSlots`. Only the network is a model: a setup time and a success rate for each method.

| Seen | Cause | Change |
|---|---|---|
| Median match latency of 2.3 s and 110,000 setup timeouts, with the generator at 0.65 cores | A convoy at its one mutex: each turn waited for the scheduler of a busy host | One executor that runs queued functions: 0.15 s and 393 |
| The policy asks to observe each session every second, or every 100 ms | Nothing changes between a model's events | Those ticks are stretched to 15 s and 400 ms; hints are kept exactly |
| A surge ran 22 s late and broke 2,651 sessions | 800,000 policies in one executor | `generators: 4` puts the surge in three further processes |

## Figures of the broker before the split

These were the manual's figures for commit 1930bb9, with the generator's own copy of the policies, 10% open relays and 18% symmetric
clients. *Idle* gave each node 4 of 32 cores; *shared* ran everything on 9 cores of a busy machine.

### Scenarios

Each name is a file in `lab/scenarios/`, at full size. Lists give every run.

| Scenario | Figure | Target | Measured | Machine, CPU load |
|---|---|---|---|---|
| `broker-steady` | The broker's share of match latency, p99 | 10 ms | under 3 ms in two runs; 2 ms on two nodes | shared, 45% |
| | The same as the generator sees it | 10 ms | 6.2, 7.3 ms; 5.2, 4.7 ms on two nodes | |
| | Memory of a node | | 100 MiB | |
| `site-loss` | Asking to a live relay's answer, p99 | 2.5 s | 0.49, 0.48, 0.49 s; symmetric clients 0.8 s | shared, 78% |
| `site-loss-node-kill` | The same | 4 s | 1.7, 0.47, 0.46 s; symmetric clients 3.4, 0.8, 0.8 s | idle, 29% |
| | | | 1.3 s | shared, 81% |
| `surge`, cut to 92 s | Offers a second | | 24,000 | idle, 51% |
| | Offers with neither a match nor a hint | 0 | 0 | |
| | Refusal p99 at the broker | 50 ms | under 15, 15, 7 ms | |
| | The same as the generator sees it | 50 ms | 21, 20, 11 ms | |
| | Longest resume | 60 s | 1.8, 2.1, 2.4 s | |
| | Matches a second once the pool is full; memory of a node | | 610; 207 MiB | |
| `surge`, whole, one run | Refusal p99 at the broker: in the surge; after it | 50 ms | **252**; 20 ms. The generator ran up to 2.6 s late in the surge | idle, 34% |
| | Longest resume; missed windows | 60 s; 0 | 10.7 s; 0 | |
| `broker-scarce-open` (2% open) | Clients served | | all open and port-restricted, 31% of symmetric | shared, 49% |
| | Resume p99, port-restricted | 2.5 s | 0.46 s | |
| `broker-faults` | Resume p99: kill, 45 s pause, partitions | | at most 0.6, 0.6, 1.9 s | shared, 35% |
| | Stale polls handed out | 0 | 0 of about 7,000 a run | |
| | Share of matches for one host with 5,000 relays | its prefix's | 2 matches in 37,000 | |
| `broker-faults-overload` | Answered offers lost when shedding nodes are killed | 0 | 0, 0, 0 | shared, 66%; 1 core a node |

No run in the table broke P4 to P7, gave a wrong answer or cancelled a delivered one. `broker-faults` ran three times, without its
clock jumps, which need a machine for each node. P7 depends on timeouts: a host that stalls every process for over 3.5 s breaks it.

`site-loss` has little margin. Open relays carry twice the load of others, so the 8,000 most loaded include about 2,060 of the
6,000 open ones, and about 700 open slots are left over. With 2,250 lost, some symmetric clients have no slot and the p99 is missed.
`open_slot_deficit` in the report counts them, and `servable_resume_time` omits them.

`broker_latency` and `refusal_latency` are the upper bounds of buckets in the nodes' histograms, which start when a node reads the
request. The `observed_` figures add socket buffers, the network and the generator's own queueing. The files limit both.

### Beside Snowflake's broker

In `broker-compare`, Snowflake v2.15.4 and Pathfrost run alternately on the same 4 pinned cores of the shared machine, over HTTP/1.1
keep-alive, with 15,000 polls held. Both saturate their cores; the generator uses up to 4.1 of its 5.

| | Pathfrost | Snowflake | Ratio by pair | Target |
|---|---|---|---|---|
| Highest matches a second | 18,400, 21,800, 20,800 | 9,200, 9,500, 10,000 | 1.99, 2.30, 2.09 | 2 |
| CPU per match at that rate (µs) | 212, 181, 187 | 431, 419, 399 | | |
| Memory per held poll (KiB) | 2.3, 2.3, 2.4 | 44, 41, 44 | 0.06 | 0.5 |

The ratio of the medians is 2.2. The scenario divides Pathfrost's worst run by Snowflake's best, which gives **1.84 and fails its
limit**. X25519, HPKE's key schedule and the kernel's TCP are half of Pathfrost's time. Memory is the peak growth of the resident
set across a round of repeated polls.

### On several machines

These figures are from virtual machines with 4 cores a node, whose network runs in user space and takes up to 1.4 of them. They
were measured with a broker that made about 40% fewer matches a second on one machine than the current one.

| Scenario | Nodes | Measured | CPU load |
|---|---|---|---|
| `broker-throughput` | 1 | 9,900, 10,000, 8,600, 9,300 matches a second | 90% |
| | 3 | 24,800, 20,700 | 84% |
| | 5 | 39,200, 44,100, 35,000 | 86% |
| `broker-held-polls` | 5 | 605,000 polls at 5,000 matches a second; 1.9 KiB a poll, 254 MiB a node | 73% |
| `broker-faults` | 3 | Resume p99 of 0.47 s under clock jumps of an hour | 57% |

### Through `pathfrost front`

`broker-through-front` sends 60,000 polls and 80,000 sessions through one front. With the front's earlier HTTP/2 client that took
2.3 of 8 cores and 2.6 GB, and broke no promise. [The front's page](../docs/performance/front.md) has its current figures.

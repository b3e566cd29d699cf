# Lossy and shared links

This extends [the session's congestion control](session-congestion-control.md), and replaces the rule of [rate-bound-recovery.md](rate-bound-recovery.md) as the main answer to random loss.

## The problem

At 15-20% random loss a download got 0.15-0.19 of BBR's rate in `heavy-loss`. Beside one BBR download on the user's link it got 19-27% of that link.
Simulated shares are payload over IP capacity, at most 0.905. `BenchmarkCongestionControl -cases '^[lx]/'` prints them.

## Random loss

Heavy loss without a queue cut the rate to 90% of what had arrived, which is right at a policer. Random loss survives every cut, so the rate fell to its floor.

Each cut is now also a trial. A policer loses nothing at a rate that it has just delivered, so whatever the next 48 packets lose is random. Later samples count as heavy only
beyond that share, and the windows grow by it, since lost packets take room in flight too.

| Simulated, 20 Mbit/s, three relays | 10% | 15% | 20% | 25% | Upload at 25%: share; recovery p90, p99 |
|---|---|---|---|---|---|
| Before | 0.75 | 0.08 | 0.03 | 0.01 | 0.08; 7, 29 s |
| The trial, with larger windows | 0.83 | 0.81 | 0.80, worst 0.27 | 0.12 | 0.91; 1, 1 s |
| **And no false throttling** | 0.83 | 0.81 | 0.81, worst 0.80 | 0.81 | 0.91; 1, 1 s |

Loss had also looked like a throttled uplink, in two ways. Gaps in the acknowledgements were compared with a forward loss that spanned four windows and so started near zero.
And a hello whose first acknowledgement was lost seemed to have taken 500 ms longer than a small packet.

The trial needed three guards:

| Guard | Figure | Without | With |
|---|---|---|---|
| Under 8% counts as none, since a policer's bucket is empty right after a cut | Bytes per byte at 0.5 Mbit/s, policed; 1.33 before | 1.38 | 1.33 |
| No random loss while a relay shows a queue that the path's rate does not explain | Kept by a 1 Mbit/s volunteer with a 25 ms queue; 0.60 before | 0.44 | 0.60 |
| A trial that datagrams have exceeded is void, and a futile cut is still retested | Share after 20 calls have overloaded a relay | 0.26 | over 0.5 |

A threshold of 12% for the first took the share at 10% loss to 0.57. For the second, looking only at the trial's own packets gave 0.50: a queue of two packets
shows for a few percent of the bytes, and trials repeat until one sees none.

**A policer that many users share looks like random loss to each,** for any sender that reaches BBR's rate at 20% loss. The estimate therefore stops at 25%, which bounds the loss there at about a third.
At 40% random loss an upload gets 0.6 of its link.

## Another flow on the user's link

The controller learned another flow's queue from a drain every 10 s, and lowered that estimate whenever the queue did. BBR empties its queue every 10 s, so the estimate was
mostly zero, and the session yielded to a queue that was not its own. Where the queue overflowed, the rate bound took the rest.

Behind a standing queue, all packets arrive back to back unless another flow's lie between them. The delivery rate over the packet-pair capacity is therefore the session's share, even on a link
whose rate varies. Below 0.5 the whole queue now counts as foreign, and above 0.7 none. Overflow of a visible queue no longer bounds the rate.

| Simulated share of 8 Mbit/s, either flow first | BBR, 25 ms queue | BBR, 100 ms | BBR, 500 ms | CUBIC, 500 ms |
|---|---|---|---|---|
| Before | 0.14, 0.22 | 0.06, 0.14 | 0.30, 0.25 | 0.29, 0.41 |
| Foreign below 0.4-0.6 | 0.09, 0.08 | 0.08, 0.09 | 0.46, 0.47 | 0.52, 0.44 |
| And no bound behind a foreign queue | 0.15, 0.32 | 0.30, 0.32 | 0.46, 0.47 | 0.52, 0.44 |
| The same with a headroom of 0.25; of 1 | 0.17; 0.37 | 0.23; 0.31 | 0.46 | 0.52 |
| **Foreign below 0.5-0.7, headroom 0.5** | 0.35, 0.35 | 0.33, 0.35 | 0.49, 0.55 | 0.56, 0.52 |
| That, fading out towards 30% loss | 0.08, 0.16 | 0.12, 0.14 | 0.53, 0.55 | 0.56, 0.52 |
| That, with a peak of four rounds on loss | 0.23, 0.25 | 0.25, 0.27 | 0.43, 0.55 | 0.53, 0.51 |

Relays narrower than the link spread the pairs, and the share then looks higher than it is: with relays of 5 Mbit/s it is 0.30-0.38 beside BBR.

**The price is loss.** BBR version 1 keeps a queue shorter than a round trip overflowing. Beside it the session loses 10-30% of its packets in the lab, and up to 45% in the simulator.
The relay then still sends less than for a download that has the link to itself. Giving up at high loss returned to the old share and still lost over a quarter, so it was not kept.

The first estimate used the capacity's long mean, which lags when a link fades: after a fall to a tenth, a queue of 138 ms stayed for over 10 s. It then used the last eight pairs, and now the last quarter of a window if that is more.

At 50 Mbit/s eight pairs span 1.5 ms, and the last packets of an acknowledgement come from one receive batch, with one arrival time. A session alone on its link estimated a share of 0.4 to 0.5, and filled the queue.
The simulator has no such batches, so only a trace of real processes showed it. These are three alternating runs at 38 to 60% host CPU, and two for the request and the download:

| | Eight pairs | A quarter of the window |
|---|---|---|
| A call's p90 beside a download at 50 Mbit/s; 0.20 s without it | 0.35-0.36 s | 0.23-0.25 s |
| A new request beside it | 0.89-1.00 s | 0.70-0.71 s |
| That download alone | 7.1 s | 6.9-7.3 s |
| `shared-link`, rate over BBR's: queues of 50; 150; 500 ms | 0.70-1.04; 0.65-0.71; 0.91-1.18 | 0.76-1.03; 0.69-0.98; 0.91-0.95 |
| `link-pauses`: half; most | 0.98-0.99; 0.96-0.98 | 0.97-0.98; 0.92-0.97 |

A floor of half the capacity times the round trip, as each path keeps behind a volunteer's queue, was not built. Many users of one bottleneck would each claim half of their own link, whatever the loss.

## In the lab

Three seeds of 50 s alternated with 0.3.2, at 7-14% CPU. Shares are those of the worse of two clients.

| | 0.3.2 | Now |
|---|---|---|
| `heavy-loss` at 10%, Mbit/s | 11.8, 7.3, 7.4 | 14.6, 14.0, 14.1 |
| At 15% | 2.2, 1.6, 2.3 | 15.2, 13.2, 14.6 |
| At 20% | 0.9, 1.6, 0.6 | 14.1, 12.4, 12.7 |
| `shared-link` beside BBR, 50 ms queue | 29, 29, 26% | **30**, 52, 51% |
| 150 ms | 39, 24, 20% | 48, 47, 46% |
| 500 ms | 37, 23, 32% | 49, 47, 49% |

Direct BBR reached 6.9-16.1, 3.3-14.4 and 2.4-9.8 Mbit/s. Two runs on three busy cores gave shares of only 30-40%.

**Beside CUBIC behind a 500 ms queue the result is not stable.** One run left both such clients 13%, and another gave 53-55% (0.3.2: 15-21%). A trace of the second shows a likely cause of the first.
The competitor's startup overflows the queue, one such loss counts as the relay's, and that path's window then grows by a few percent in each round trip of 0.65 s. Further paths rescued the second run.
A path that joins behind a foreign queue also takes it for its route, so the older paths seem congested at their relays. Neither is fixed.

A second attempt could not repeat the 13%. In 96 simulations with one or two paths, with and without a path that joins later, the least share was 43%. Two further lab runs gave the worse client 57% and 53%.
Nothing was changed without a case to measure it on.

The volunteers' benchmarks kept 0.74 and 0.96 at a 25 ms queue over UDP, and 0.67 at 1 Mbit/s. `narrow-download-policer` gave 0.89 of direct TCP with relays over UDP only, against 0.90 before.

## One bound for each kind of carrier

A censor's policer of UDP, or a front's budget, bounded the paths that replaced them too, and the bound then grew by 1% a sample. UDP, TCP and fallback paths now each have their own.
In `BenchmarkFallback`, whose front queues instead of dropping, the stalls did not change.

A TCP path that lost packets was late at each retransmission, and its data was sent again on another. Its margin may now grow by a round trip. With three such paths and random
loss, the resent share fell from 25% to 4%, and the share of the link rose from 0.68 to 0.81.

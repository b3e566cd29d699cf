# Fallback paths

## The problem

The standby is a path like any other, but it costs the operator money and runs over TCP. The scheduler would have spread transfers and copies onto it, and
probed it every few seconds, at one HTTP request a probe.

A prototype ranked it below responsive relays. Without a holdoff, bursts of loss moved 5.1% of the bytes in steady churn to the front; with 200 ms, 0.5-0.8%.
It learned the trait from the client's hello and had a fixed rate of 1 Mbit/s. Now each end takes the traits from its own carrier, and the rate is learned from the front's queue and drops.

One flag, `isUnused`, keeps a fallback path out of every decision. The ranks of ordinary paths did not change, so a session without a standby behaves as before.

## The minimum

A silent loss shows when an acknowledgement is overdue: 85 ms of acknowledgement delay and a margin of 65-150 ms after the last one. The holdoff follows, and then the resent data
takes as long as the lost data would have. The gap is thus 0.3-0.4 s, and the stall four thirds of it, 0.4-0.55 s. The link's own losses give 0.5 s at the median and 0.9 s at p99,
and a loss on the standby's TCP connection adds a round trip.

A transfer above four times the front's 2 Mbit/s is stalled, by the formula, until a relay has taken over: about 3 s. A new relay with under a quarter of the old rate is a stall by itself.

## The holdoff

`BenchmarkFallback` simulates mobile links with one relay and a standby. The share is that of the standby without any relay loss.

| Holdoff | Audio stall p50; p90; p99 | Share |
|---|---|---|
| 0 | 0.53; 0.69; 1.31 s | 4.82% |
| 100 ms | 0.58; 0.78; 1.19 s | 0.52% |
| 200 ms | 0.67; 0.85; 1.42 s | 0.07% |
| 300 ms | 0.78; 0.94; 1.47 s | 0.03% |

The share falls by two thirds with each 50 ms, which is the mean length of the longest bursts. Real losses take about half of the 1% that steady churn may use, so 150 ms is the shortest holdoff that fits.

An overloaded owner makes every relay late, and would delay the standby as much: 7% of the bytes moved in one run of `bridge-congested-link`. The holdoff therefore includes the margins of overload and throttling.

## Replies

A message waited for the client to find the relay late, and its reply for the bridge to find the same. Data on the standby now tells the receiver.

| Stall at a holdoff of 150 ms, p50; p90; p99 | Before | After |
|---|---|---|
| Chat | 0.84; 1.38; 1.55 s | 0.58; 0.73; 0.91 s |
| Audio | 0.61; 0.81; 1.32 s | 0.61; 0.82; 1.35 s |

Chat's share on the standby without any relay loss rose from 1.2% to 2.0%, of very few bytes.

## Transfers

Each row adds to the last, at a holdoff of 200 ms, with 300 losses. New relays carry at least half of the link.

| Change | Download p50; p90; p99 | Upload p99 |
|---|---|---|
| First version | 1.44; 4.15; 6.73 s | 2.84 s |
| The relay after a standby starts with 32 packets, as after an outage, not 12 | 1.30; 3.17; 6.27 s | 2.84 s |
| An acknowledgement on another path repeats all ranges, and the oldest gap is then resent first | 1.28; 3.27; 5.94 s | 2.02 s |
| **The relay starts with half of the session's recent window, up to 100 packets** | 1.29; 2.93; 4.21 s | 1.98 s |
| Instead, with 0.7 of the standby's window | 1.32; 3.12; 4.62 s | 2.39 s |

The receiver used to forget a range after eight acknowledgements, and sent those eight into the dead path. The sender then resent up to 350 kB that had arrived.
That change also helps with a spare: the p99 of `s/mobile-down` fell from 2.10 to 1.28 s.

## In the lab

Each cell is one run, at 42-60% CPU unless stated. A p99 rests on the worst one to three samples.

| Scenario | First version | With the holdoff and the changes for transfers | With replies too | Target |
|---|---|---|---|---|
| `no-spare`, p99 (control) | 1.11 (0.91) s | 1.52 (1.37) s | 1.17 (0.94), 1.47 (1.22) s | 1.2 s |
| `site-loss`, p99 | 1.76 s | | 1.54 s at 88% CPU, 1.36 s, 1.22 s | 1.5 s |
| `bulk`, p50; p90; p99 | 1.55; 5.2; 12.3 s | 1.54; 3.5; 14.0 s | 1.34; 3.0; 12.1 s at 91% CPU | p99 4 s |
| `steady`, share (relay losses) | | 0.52% (14) | 1.05% (44) | 1% |

The p99 of `no-spare` stays within 0.15-0.25 s of its control. The shorter holdoff does not show above that noise.

`bulk` misses its target. In the three largest falls of a traced run, the new relay was narrow or shared, and delivered about a quarter of the old rate or less until the policy replaced it.
Keeping the standby beside such a relay would end that stall, but would park transfers on the front. It was not built.

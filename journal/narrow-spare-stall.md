# The stall of a full download whose spare is narrow

## Problem
`TestLossOfARelayWithASpareStallsBriefly` widens the drawn relays of a full download to half of the client's link, and allows a p90 of 1.3 s. It was to pass again
"as it was": on the drawn relays, within 1 s. There it gives 1.7-2.2 s, depending on perturbations of 0.1% in the pacing rate, and 2.6 s on 400 seeds.

**That requirement is not met.** With the drawn relays and 1 s, the test still fails, with a p90 of 1.93 s. The bottleneck is the spare's capacity, which multiplies each retransmission's round trip.

## The test's history
| Commit | Quantity | Relays | Limit | Result |
|---|---|---|---|---|
| Before eca189c | Longest gap between reads, silent losses | Drawn | 1 s | |
| eca189c | The stall formula | Drawn | 1.5 s | Fails at that commit, with 3.27 s |
| df2cb84, three minutes later | The stall formula | Widened | 1.5 s | |

The only committed test with drawn relays and 1 s for a full download is the first row. It is restored as `TestSilentLossWithASpareStallsBriefly`, with its seeds, timing and limits, and passes.
It measures a weaker quantity, and does not replace the required test. The stall test is unchanged.

## How far from the floor
After a gap g, a spare of capacity c needs until g / (1 - R / 4c) to have delivered a quarter of the earlier rate R. At c = R/3 that is 4g, and at c = R/4 it is never.
Every random loss is such a gap, of at least one round trip. Of the test's 100 spares, at least 14 have under 0.4 R and two under R/4.

An ideal sender on the same links knows every capacity, queues nothing, and learns of each loss after exactly one round trip. Its p90, over 11 draws of the losses:

| Earlier rate over capacity | The test's 100 seeds | 1,000 seeds |
|---|---|---|
| 0.8 | 0.67-0.84 s | 0.74-0.88 s |
| 0.9 | 0.73-1.01 s | 1.00-1.16 s |
| 0.95, as the session achieves | 0.71-1.06 s | 1.12-1.44 s |

So 1 s is below the floor of the distribution, but **not provably so on the test's seeds**, and the session needs twice the ideal sender's time. I had expected a clear proof.

Failover is the smaller part. Stalls that begin 2-3 s after the loss still have a p90 of 2.0-2.2 s. On the spare alone the session keeps about 40 ms of queue, loses acknowledgements too,
and spends a few percent on copies; the formula multiplies each. Measured against the lesser of R and the spare's link rate, the p90 is 0.81-0.95 s.

## Tried, on 400 seeds
| Change | p90, s | Stalls over 1 s |
|---|---|---|
| None, two perturbations | 2.59, 2.57 | 101, 100 |
| After an announced close, resend only the last half round trip until the peer reports what arrived | 2.19 | 89 |
| No late margin for earlier lateness | 2.36 | 96 |
| No copies of retransmissions | 2.49 | 103 |
| Those copies after 1/8 of a round trip | 2.89 | 102 |
| No decrease at a relay's loss | 2.63 | 94 |
| A receive window four times as large | 2.69 | 92 |

Only the first may be beyond the noise: a narrow spare spends up to 0.3 s on bytes that had arrived. It needs a timer for a lost report, and reaches neither 1 s nor 1.5 s, so it was not kept.
Limiting a download to a multiple of its spare would meet the figure by making every such download slower. The client's policy replaces the narrow spare instead.

## Resending only what is missing

With the widened relays, 13% of the losses still stalled for over 1 s. Listing them showed that 48 of 80 were *announced* losses, which should be the quick ones. The owner hears of those within
milliseconds, and resent its whole flight, oldest first, although most of it had passed the relay. A spare of half the rate spent most of a round trip on that.

The first row of the table above was therefore right, and is now built, with its timer. Each row has 600 seeds.

| Change | p90, s | Over 1 s |
|---|---|---|
| None | 1.12 | 80 |
| Resend the last quarter of a round trip at once, and the rest unless the client reports it | 1.01 | 63 |
| The last half | 1.00 | 60 |
| **And the client's report that a flow has stopped makes an overdue path late** | 0.97 | 56 |
| And the spare's window may grow quickly again, or is raised by 25% or 50% | 0.96-0.97 | 55-56 |

On 600 other seeds the count fell from 81 to 58, and the p90 from 1.10 to 0.98 s. That is one in ten, with no margin: the test's own 100 seeds give 0.96 s, and a change that only perturbs them can move that by 0.1 s.
The last row was a wrong guess from a trace in which the spare used two thirds of its relay. Four fifths of the remaining cases have a spare with under 0.7 of the link's rate.

## A download on one relay and the standby

`standby/bulk` still misses its p99 of 4 s: one run of 98 losses gave 11.6 s, with a p90 of 4.2 s, at 19% CPU. Before these changes it gave 9.2-10.9 s.
The eleven longest stalls are all downloads, and each had data again after 0.7-1.1 s. The rest of each is time below a quarter of the earlier rate. The standby's 2 Mbit/s is about that quarter for a fast link, and
the scenario allows one relay of 2 to 20 Mbit/s. Whether the standby or the next relay was the limit was not separated. In `BenchmarkFallback`, whose next relay carries at least half of the link, the p99 is 4.3-4.5 s,
with or without a new startup after the standby.

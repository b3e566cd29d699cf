# Measuring the stall per relay loss

## Problem
The headline is "the longest interval in which the application got less than a quarter of its rate over the previous
10 s", once per session with bytes pending when a relay carrying it was lost. Several readings fit that sentence, and
the lenient ones would flatter Pathfrost.

## Which interval
| Option | Objection |
|---|---|
| Longest gap between bytes | A trickle hides any stall. Reported beside the headline as `stall.gap`. |
| Consecutive fixed bins below the threshold | The result depends on the bin width, and a 0.4 s target needs bins shorter than a round trip. |
| **Longest interval whose mean rate is below the threshold** | No parameter. Chosen. |

The chosen one is the strictest: a 3 s gap followed by the old rate is a 4 s stall, since the next second only lifts the
mean to a quarter. It is found in O(n log n) from suffix minima, and a property test compares it with exhaustive search.

## Which sessions
Counting every match of the lost relay would add a sample near zero for each idle spare: about half of all samples, which
turns a p99 into a p98. A relay therefore counts only if it had 10% of the client's recent UDP bytes. That is read from
packets, so it works for Snowflake too. Idle spares are reported apart.

## Which cause
A stall must begin within 10 s of the loss, because a relay that drains or a deep queue delays the effect. The price is
that on lossy links the sample includes any ordinary hiccup in those 10 s. That errs against the product and was kept.

## Wrong turns with Snowflake
- A half-life of 45 s gives 500 samples quickly, but Snowflake needs about 30 s to recover, so losses overlap. Its median was
  30 s, its p99 reached the 180 s cut-off, and 26% of clients were waiting at the end.
- Removing one active relay every 3 s was meant to isolate the losses, and did not: one client was hit each time it
  had just reconnected, and received nothing for 145 s.
- `stall-field-churn` uses the five-minute half-life seen in the field. It has fewer samples and is the fair comparison.

## Other mistakes that runs exposed
- "Served" first looked only at a client's last stream, so a browser caught between two requests was unserved.
- "Idle" first meant no payload for 15 s, which counted Snowflake's stalls as idling at 100 kB/s.
- The client logged an offer that it had cancelled as failed, which read as a broken P6. It now has its own event.

## Four faults of the measurement, found by review
| Fault | How it showed | Change |
|---|---|---|
| A harmless loss took the stall of the next one. | `stall-charged-twice`: the interval began at the last byte before the second loss, which was inside the first one's window. | The next loss ends the interval, unless the stall has by then lasted 1 s. The sample is now 0.02 s, beside 3.4 s for the second loss. |
| A chat with no message in flight gave no sample. | `stall-sample-missed`: the next message waited 1.5 s, and `stall.count` was 0. | A message counts if it is sent before the client has dropped the dead path and has a live one. |
| A relay with 9% of a download was an "idle spare". | Its loss still blocks the stream. | A relay also counts with 4 kB/s. `stall.major_share` keeps the old selection. |
| Censor rules and partitions were no losses. | No samples. | They are losses for the clients that they cut off. |

Two simpler options were rejected. Always cutting at the next loss would split one long outage into short ones.
Counting every chat message within 10 s of a loss would add a sample near zero for each slow chat and dilute the tail.
A spare that is lost within 1 s of the carrying relay no longer counts as held.

## The control
The same formula runs at random times with no loss within 10 s. Its first test failed: an ordinary pause just before a
loss counted as a stall in progress and took the whole outage. A control interval now always ends at the next loss.

One run of the first release on `mobile-churn` (seed 1, 164 samples, host CPU 43%) gave p90 2.7 s and p99 9.7 s, beside a
control of 1.5 s and 4.1 s. A run has too few samples for a p99, so `bench` pools those of its seeds.

## `mobile-churn` by version
These runs were on different hosts and days, so they show no more than a direction. The two long stalls of the last row are downloads at a reduced rate, and were not traced further.

| Build | Stall p50, s | p90 | p99 | p99 with a spare | Host CPU |
|---|---|---|---|---|---|
| 0.1.0 | 0.73, 0.72, 0.77 | 2.6, 2.5, 2.8 | 4.3, 4.9, 5.6 | 4.3, 4.9, 5.6 | 57-72% |
| Before the standby | 0.57, 0.61, 0.62 | 1.0, 0.85, 1.07 | 2.5, 2.8, 2.1 | 2.0, 2.8, 2.1 | 46-61% |
| 0.3.2, with 55% of the packets late | 0.80 | 1.25 | 1.9 | 1.7 | 65% |
| 13fe5f28 | 0.72, 0.64 | 1.19, 0.98 | 1.5, 10.3 | 4.9, 10.3 | 50-58% |

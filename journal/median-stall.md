# The median stall, and the price of one slot

## Problem
On one workload, the median stall in steady churn rose from 0.11 s in 0.3.2 to 0.34 s. A light user now holds one relay and a standby, not two relays. Is that the whole cause?

## Measurement
14 users on clean lines with a round trip of about 0.14 s ran chats and downloads of 64 and 240 kbit/s, for 80 s. Their 14 relays had a half-life of 20 s, and 45% left silently.
The four builds ran side by side on seeds 1 to 3, at 31 to 56% CPU with at most 0.2% late packets. Each run has 24 to 49 losses. The control's median was 0.10 to 0.12 s in all.

| Median stall, s | Slots | All losses | A relay that closes | A silent one | Longest |
|---|---|---|---|---|---|
| 0.3.2 | 1.96 | 0.11, 0.11, 0.10 | 0.05, 0.11, 0.05 | 0.15, 0.14, 0.11 | 0.95 |
| ac8013b6 with `standby = false` | 1.96 | 0.10, 0.12, 0.11 | 0.07, 0.11, 0.11 | 0.15, 0.17, 0.10 | 2.2 |
| ac8013b6 with the standby and a forced spare | 1.94 | 0.11, 0.11, 0.12 | 0.10, 0.11, 0.10 | 0.16, 0.16, 0.16 | 0.51 |
| ac8013b6 | 0.99 | 0.12, 0.12, 0.16 | 0.11, 0.11, 0.11 | 0.23, 0.24, 0.20 | 0.49 |

An earlier series with mobile links shared its cores with tests, and its controls were 0.18 to 0.43 s. Its medians were 0.29, 0.44 and 0.33 s for 0.3.2, 0.28, 0.48 and 0.31 s without the standby,
0.27, 0.43 and 0.35 s with a forced spare, and 0.36, 0.47 and 0.35 s with one slot.

## Result
**It is the price of one slot.** With a spare, today's code has the median of 0.3.2, with or without the standby, so there is no other part to remove.
With one slot a silent loss costs 0.04 to 0.08 s more. Data moves to a spare as soon as its path is late, and to the standby only after [a holdoff](fallback-paths.md#the-holdoff) of 150 ms, which keeps bursts of loss off the fronts.

A rise as large as 0.23 s did not show here. The median of all losses falls between two groups, so it also moves with the share of silent losses, and the stall is four thirds of a gap.

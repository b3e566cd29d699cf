# Recovering from random loss

## The problem

An upload stayed slow for 20 to 30 s after heavy loss had ended. Two lossy samples bound the rate to what was delivered, and the bound then grows by 1% a sample, as suits
a policer. Random loss survives every cut, so the bound fell to its floor. The rule that retests a deep cut had forgotten the old rate by then.

## Options

The simulator ran an upload at 2 Mbit/s through 40 s of loss in both directions, with 20 seeds. Cells are the median share of the link during the loss; then the seconds to 70% after it, as p50 and p90.

| Rule for retesting at once | 10% | 15% | 25% | 40% | Bytes per byte at policers of 0.5 and 10 Mbit/s |
|---|---|---|---|---|---|
| A deep cut only | 0.84; 1, 8 | 0.19; 17, 28 | 0.06; 36, 39 | 0.04; 8, 38 | 1.31, 1.17 |
| Also loss at a rate that had passed before | 0.90; 1, 1 | 0.65; 2, 6 | 0.08; 6, 27 | 0.04; 7, 39 | 1.33, 1.18 |
| That, and any delivery below the last cut | 0.91; 1, 1 | 0.65; 1, 4 | 0.08; 7, 27 | 0.04; 7, 8 | 1.35, 1.20 |
| **That, and delivery below the floor** | 0.90; 1, 1 | 0.65; 2, 6 | 0.08; 6, 27 | 0.04; 7, 8 | 1.33, 1.18 |

The chosen rule costs a policer 1-2% more bytes. A tail remains at 25%, where the last cut can look like a policer's.
Not cutting at all under such loss was not tried: it would also keep the rate at an overflowing queue that others share.

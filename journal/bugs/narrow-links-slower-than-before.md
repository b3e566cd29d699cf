# Open: links below 500 kbit/s are slower than in 0.3.2

No stream breaks. [Other causes](../pausing-and-narrow-links.md) are fixed.

| Seeds 1-3 | Share of direct TCP | Stall p99 with a spare, s | Chat p99, s |
|---|---|---|---|
| `narrow-upload`, 0.3.2 | 0.91, 0.90, 0.88 | 1.9, 2.4, 1.7 | 0.92, 0.97, 0.92 |
| Now | 0.85, 0.86, 0.86 | 3.7, 4.9, 2.9 | 1.60, 1.57, 1.88 |
| Now, with no TCP relay and no standby (seed 2; 1.6% of the packets late) | 0.86 | 3.0 | 1.08 |
| `narrow-download-policer`, 0.3.2 | 0.90, 0.90, 0.90 | | |
| Now | 0.86, 0.78, 0.81 | | |

**Cause, in part.** Every such client makes [a trial without UDP](../carrier-choice.md#what-a-trial-costs-and-what-it-gets-wrong): all 30 did in seeds 1 and 2. The three longest stalls began within 8 s of an offer for TCP.
The third row, in which the trial finds no other carrier, has most of chat's delay back, but not the upload's rate. That part is not explained, and the simulated upload does not show it.

**To try.** Bisect the upload's rate in the lab. Skip the trial when a request to the front meets the same queue as the transfer, which shows that the link is the limit.

**Test.** None. The policy's simulation has no queue.

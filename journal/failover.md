# Moving off a lost relay

## Problem
45% of relay losses are silent, and a mobile link is itself silent for 20-50 ms several times a second. Reacting late is the stall.
Reacting early costs bytes. And on a link that a download fills, whatever is resent needlessly adds to the stall.

## Method
`scheduler_test.go` applies the stall formula to 300 drawn mobile links on a virtual clock, in seconds per run. Each result was then
checked with `mobile-churn` in the lab, on four seeds of 240 s with 140-190 samples each, at 57-81% host CPU.

## What happens
Acknowledgements stop arriving at the bridge almost as soon as a relay dies, because the relay is near it. The bridge need not wait a round trip:
a reply that is overdue by about 50 ms makes the path *late*, and its packets are resent on another.

| Decision | Options | Result |
|---|---|---|
| How much to resend | Everything at once; one packet whenever the other path has room | One at a time. A path that was only late then costs the few packets sent meanwhile, and not its whole window. |
| Which first | From the oldest; from a third, a half or a whole round trip before the last acknowledgement | A half. The older ones have usually arrived. Saturated clean link, median stall: 0.43 s at a third, 0.29 at a half, 0.40 at a whole. |
| The late margin | At most 60 or 150 ms above the usual | 150. The lower one gained 0.06 s at the median for full downloads, and lost 0.09 s at p90 for paced ones. |
| The spare's window | Its own; plus the lost path's measured rate; plus what the lost path's window allowed | The last, for a paced flow, which has a backlog to catch up on. `stall-spare` p99: 0.42 s before, 0.29 after. |
| The same for a download that fills its paths | Always; never if the other is in use; in proportion to how alike their queues were | In proportion, and divided among the other paths. Always overflowed a relay that was itself full. |
| An announced exit | The rate was handed over only when the path closed | Now when it retires. Together with the previous row, downloads over 1 s fell from 31% to 17% of those losses. |

## The tail on mobile links
| Step | p90 by seed | p99 with a spare, by seed |
|---|---|---|
| First version | 1.17, 1.13, 1.18 | 1.9, 3.6, 3.6 |
| Paths on a shared link converge to equal shares, and the client replaces a spare that cannot carry 60% of the fastest relay's rate | 1.03, 1.00, 1.06, 1.14 | 2.1, 1.6, 1.9, 2.2 |
| Handover at retirement; shallower drains | 0.93, 0.92, 0.99, 1.25 | 1.7, 1.9, 2.1, 2.0 |
| A new path's startup no longer overshoots | 0.92, 0.86, 1.08 | 1.7, 1.4, 1.9 |

Every long stall with a spare was a download whose remaining relay was narrow: with less than a quarter of the earlier rate, the stall lasts
until a third relay arrives. The first guess had been slow detection, but those samples had gaps of only 0.4-0.9 s. A third match for such
downloads costs 0.05 slots per session.

What is left is near the control. With no relay loss at all, a download's p90 is 1.0 s and the p99 of all traffic 1.2-1.3 s, because each burst of loss
holds up the stream for one round trip and the formula adds a third.

## Copies and parity
Chat messages, and on a lossy path retransmissions and the ends of responses, are sent again after a quarter of a round trip. The delay outlasts
most bursts of loss. Chat p99 beside a download is 0.66-1.0 s. The gain of each kind of copy alone was not measured.

Parity packets were rejected on paper. A burst takes 20-100 ms of consecutive packets, so a block that repairs it sooner than a retransmission needs 25-50% of
parity. The target for bytes leaves about 11%.

The first 32 kB on a path are also copied to an idle one, because its rate is unknown. For 20 kB on drawn sets of paths, that took the p90 of the time over the
best path's from 1.75 to 1.11.

## Warming a spare
A browser's SCTP starts with a window of ten packets. One burst of padding on each new spare, three round trips of the flow, was meant to open it.
On `stall-spare` with Chromium relays the p99 was 0.59 and 0.39 s with it and 0.42 and 0.47 s without (about 150 samples each), so it was not kept. The
figure that had suggested it, 1.13 s, came from starting the replacement browsers on the same eight cores at the moment of the loss.

## Probes
A probe of a path that has lost packets is padded to their size, and a suspect path pads everything that it sends. A censor that drops only large packets
then looks like an outage to both ends. On a congested bridge these probes were 600 of 1,050 kB/s, until they were charged to the session's rate limit.
Doubling the interval on a dead spare first used the time since it became late, which can be zero; the simulation then sent probes at one instant until memory ran out.
It now rejects a deadline that is not in the future.

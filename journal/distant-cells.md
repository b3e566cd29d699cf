# Cells that are far apart

## Problem
One recorded run had three cells, 460 ms of round trip between the servers, and faults. A resume took 27 s, and some offers were refused although a relay had answered. Its logs were not available.

## Runs
`bench/matching/distant-cells.yaml` has that distance between any two servers, ten relays with a half-life of 15 s, no standby, and a fault of a broker or a front every 4 s.
Two milder scenarios had the distance only between regions, or a larger pool. Their longest stalls were 3.7 and 5.1 s.

**The 27 s did not reproduce.** In five runs the longest stall was 5.0 to 8.7 s, and no stream or promise broke.

**The refusals are as designed.** An answer takes 1.1 to 1.4 s here, and a search ends after 3.5 s. If a dead relay or a failed broker takes the first two seconds, the broker refuses while the next relay's answer is on its way.
The client keeps the offer open, and its query gets that answer 1 to 2 s later. In the run that was read in full, two answered offers ended without a match, and both relays had been blackholed.

## The timeouts

| Timeout | What it must cover at 460 ms | Verdict |
|---|---|---|
| A peer's liveness: 0.75 s between echoes, each at most 1.5 s old | 0.25 s; 0.96 s | Holds |
| A claim: 1 s | 0.46 s. The peer may overstate its age, up to 0.71 s | Holds up to a round trip of about 0.75 s (calculated) |
| A front's checks of a broker | They add the last round trip | Hold |
| The hedge: 1 to 2 s | It follows the answers | Holds |
| **The return of a consumed poll: 1 s** | An answer, so 1.1 to 1.4 s | **Too short.** The relay's other slots counted as gone, and a small pool refused resumes |

That last timeout now follows the answers too. These are two seeds in simultaneous pairs, at 55% CPU, each with about 220 offers.

| | Fixed | Following the answers |
|---|---|---|
| Refusals as `no_relay` | 37, 21 | 21, 15 |
| As `no_answer` or `no_surplus` | 11, 12 | 19, 22 |
| Longest stall, s | 5.0, 8.7 | 5.1, 7.7 |

So the change removes a wrong refusal, which a test shows, but has no clear gain under these faults. An offer that waits longer for a slot more often meets the end of its search.
A refused resume returns within 4 s, so 27 s would take about seven refusals or dead relays in a row. That is possible in a pool of a few relays, and is not established.

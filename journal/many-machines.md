# Running the operator's load on many machines

## Design of the harness
The headline number joins a relay's loss, on one host, with a client's deliveries, on another.
- Ship every delivery record to one place: gigabytes for 80,000 sessions. Rejected.
- Treat every closed path as a loss, on the client's host alone: simple, but it counts idle spares and healthy closes, and lacks
  the time of a silent loss. Rejected.
- Chosen: after the run each client host asks the relay hosts for the relays that answered its offers, runs the lab's own analysis
  and checker on its share, and writes only samples and totals. Hosts share a scenario and a start time and exchange no commands.

## What each step showed
| Step | Result | Change |
|---|---|---|
| 1%, one machine | 4 false P1 violations at the last millisecond: cancelling a context with thousands of children is not instant | One context per application |
| 1% | Users of a stopped bridge needed 20 s (p99) for a new connection; 207 orphaned sessions burned 3,131 matches | New streams move when an attach stalls; orphans retry over the new session's match. p99 4.95 s at half that size |
| 10%, first try | 13% of matches connected. The probe refused 85% of STUN requests, because the whole population shared one /24 | Private sources are exempt on closed networks |
| 10% | No violation. Some stalls read 84 s: the bridge's outage extended earlier intervals | Those sessions are left out of stall samples |
| Full, first try | The hosts started 30 s late, so 45,000 relays began at once. Eight probes dropped over 90% of their UDP packets and never recovered: a failed measurement was repeated on every probe, and each gathering on every STUN server | At most two probes per attempt; 31 probes and a slower ramp. The gain of the first change alone was not measured |
| Full, 20 bridges | The tunnel's one core per bridge host saturated; a storm of resume offers followed | None in the product |
| Full, 38 bridges | All served, but the tunnel was still above 90% | None |
| A twentieth, after the fixes | The bridges' hosts were at 94% CPU and a third of the payload was missing, but P1 and P2 held | Half the load |
| A fortieth | No violation, with a real power loss. The bridges' hosts were still at 81-91% | None |

The figures are in docs/performance/scale.md.

## Wrong guesses
- That 4,000 sessions per bridge host would fit, since 2,700 took 50% of its CPU. The limit was one thread of the tunnel, which
  already showed 85-90% at that size.
- That nearly doubling the bridges would halve the tunnel's load. Spread over 38 x 38 node pairs, forwarded packets probably
  batch less. This was not measured.
- That the cost per user carries over to small bridges. 8 cores per 10,000 users suggested 8 cores for 4,000 with room to spare. With
  five processes of 100 to 200 sessions on each host, the bridges took 2.2 cores at either load, and the rest of the host's work over 4.

## Followed up
- Congestion near the bridges made every session request matches: [bridge-congestion.md](bridge-congestion.md).
- 379 streams were reset less than 60 s after their last byte: [resume-window.md](resume-window.md).
- The 569 P7 violations with 38 bridges were first put down to the saturated network. Sorted by time, 522 ended within a second of the
  broker's kill, in a phase with 17,214 "overloaded" refusals: [offer-homes.md](offer-homes.md).

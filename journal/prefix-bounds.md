# What one prefix can learn, hold and flood

**Problem.** Three limits gave way to a single /24, or to a few. Each had been widened so that it would not refuse the users behind a carrier's NAT, whom no server can tell from one attacker.
The reports are [enumeration](bugs/one-prefix-lists-every-relay.md), [sessions](bugs/few-prefixes-fill-a-bridge.md) and [floods](bugs/one-reply-permits-a-flood.md).

A prefix that uses every slot has met every relay. So any bound refuses some honest prefix, and the choice is how large that prefix must be.

## Relays

| Option | Result |
|---|---|
| A sixteenth, with no growth | The first design. It [refused new sessions](bugs/shared-prefix-refuses-new-sessions.md) of a prefix with over 6% of the slots |
| A sixteenth that doubles without end | The second. One prefix met 140 of 140 relays |
| A cap on the doubling alone | Not built. The first 256 matches come from the whole group, which is most of a small one, and 8,640 more do each day |
| Every offer stays in a quarter | Not built. In a nearly full pool an ordinary user would see a quarter of the free slots |
| A cap at a quarter, and a budget for relays outside it, in which spares may fill the quarter | `TestResumeIsServedWhenItsPrefixHasFilledItsSubset` failed: a NAT's spares took the slots that its resumes needed |
| **The same, with spares in half of the quarter** | Chosen. 59 of 140 relays on real processes. On the virtual clock, 230 of 600 and 85 of 200 |

The budget is an eighth of the group a day, so it scales down to the few relays with TCP. A match inside the quarter costs nothing. Until half of the budget is gone an offer searches the whole group, so most prefixes
never notice it. The rest is spent only when the quarter is full. A claim at a peer is charged in advance, since a burst of offers would otherwise pass the check together.

A prefix at its cap gives its resumes no slot before its new sessions, apart from their shorter hints. Budgets are lost with a broker's restart.

That bound [broke the sessions of a NAT in small pools](bugs/prefix-bound-breaks-a-nat.md), so below 4,096 relays the subset is now only searched first.

Requests over DNS are exempt: see the report.

## Sessions

| Share of one tag | Tags that fill 25,000 sessions to 98% | An honest prefix's sessions at 80%, 90% and 95% |
|---|---|---|
| An eighth of the free sessions | 27 | 625, 312, 156 |
| **From 80%, times the square of what is left of the last fifth** | 335 | 625, 78, 10 |
| A new session evicts one of the largest tag | Not built. It breaks the connections of an honest NAT, where a refusal only sends a new session to another bridge | |

## Datagrams

A credit for each reply [was tried before](bugs/exit-udp-flood.md), alone, and failed on both sides: it cut a one-way tunnel to 22%, and passed everything to a host that kept answering.
Each failure now has a rate of its own. Both rates belong to the source tag and the destination's network, so further sessions, ports and hosts add nothing.

| Sender, in `TestAnsweredDatagramsAreLimitedByPrefix` | Offered, Mbit/s | Passed |
|---|---|---|
| One reply, to one session or to each of ten | 500 | 15 to 18 |
| Ten sessions, and a host that keeps answering | 500 | At most 200 |
| Three one-way tunnels behind one NAT | 15 | All |
| An upload with one acknowledgement in 64 datagrams | 180 | All |
| 90 calls behind one NAT | 180 | All |

A much lower `session_max_mbit` was not chosen. It would slow TCP too, and a second session would double it.

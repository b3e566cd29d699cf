# Fronts that are blocked in different ways

**Problem.** With three of four fronts dropped, reset, poisoned or stalled after TLS, a launch took 11 s at p90 and the stall after a cut of UDP 12 s at p99 (`lab/scenarios/bench/fronts`).
Only an unanswered SYN or a silent old connection made a resume dial several fronts. Each other fault cost its own timeout, one front after another:

| Fault | Cost at a round trip of 0.3 s |
|---|---|
| A dropped SYN at the launch, a dropped ClientHello, or a poisoned name | 1 s |
| A stall after TLS, since the handshake had confirmed the front | 4.4 s for an offer, and about as long for the standby |
| A reset of each handshake | 1.7 s, in which the standby dialed that front up to five times |
| A lost DNS query | 5 s |

**Decision.** One signal covers every stage: the front's kernel does not acknowledge. An overloaded front's does, so [slow fronts](slow-fronts.md) get no further handshakes. [The rules](../docs/operations/front.md#a-blocked-front) are in the manual.

## Options

Each row adds to the one before. These are single runs on five cores, with seed 1 unless noted. Launch figures are of 30 users, and stalls of 36.

| Change | `launch`: p90; longest | `launch-by-name`: p90 | `udp-cut`: p90; p99 |
|---|---|---|---|
| None | 11.5; 13.8 s | 11.3 s | 8.6; 11.8 s |
| Silence at any stage dials three fronts, also at the launch, and closes the silent connection (84159a4f) | 4.5; 12.4 s | 4.9 s | 4.6; 7.8 s |
| The connection stays open, and only the standby moves. A PING precedes the verdict, a reset counts, and the standby is watched for 4 s after an offer | 4.4; 6.8 s | 5.2 s | 4.7; 6.6 s. Seeds 1 to 3: p90 5.2, 5.9, 4.6 s |
| The timeout counts from the oldest unacknowledged write. Other fronts get a lead over the redial, and a moved standby attaches anew | | | Seeds 1 to 3: p90 4.7, 5.7, 3.3 s |
| A lookup is repeated after 0.7 s, and a request joins the dials in progress. Seeds 4 and 5 | 3.6, 3.4; 4.1, 3.8 s | 5.2, 5.1 s | 3.4, 3.9; 7.3, 4.8 s |
| A lead of 3 s over a front that stalled just after TLS. Seeds 21 to 23 | | From 4.8, 5.1, 4.8 to 4.8, 4.5, 4.8 s; the longest from 10.4 to 6.9 s | |
| The standby passes over an idle connection that is known to be silent. Seeds 21 to 23 | | | p99 from 9.9, 7.4, 8.2 to 5.3, 5.9, 4.7 s |

The p99 of 36 is the longest stall, and varies: a build between the last three rows had 5.0, 14.0 and 5.1 s on those seeds. In the 14 s the standby had taken over after 2.4 s, and
the download then stopped beside a working relay over TCP, until the run ended. Its cause was not found. With 9 to 15% of the packets late, the p99 was 11 to 17 s.

[The performance page](../docs/performance/standby.md#blocked-fronts) has the comparison with 0.4.0, on seeds that were used only for the last two rows.

## What we got wrong

- **Closing a silent connection.** One lost packet then cost the only working front, and the request waited 10 s for a blocked one.
- **Repeating the attach signal at the next front.** A stalling filter may have passed it, and the owner refuses a second copy. That cost two round trips.
- **The round trip of the last PING.** It includes retransmissions, so it made the timeout long after a loss. The kernel's estimate does not.
- **A budget of dials for each front.** With four fronts that all stall, a client made 32 handshakes a minute, against 9 before. A budget of silences leaves 13.
- **Dialing at once is not always better.** All lookups left in the same millisecond, and one burst of loss took them all.
- **A redial wins the race against a front that needs a lookup,** and then stalls again.

## Where the time goes

One launch by name at a round trip of 0.35 s, whose first front stalls after TLS:

| Step | Round trips | Could it be shorter? |
|---|---|---|
| Lookup, TCP and TLS with the first front | 3 | Signed addresses save one |
| Its silence | 2.25 | Not without mistaking one lost packet for a block |
| Lookup, TCP and TLS with the others | 3 | Only by dialing them before there is any evidence |
| The session and the first byte | 3 | As without a censor |

That is 3.9 s, and each lost packet adds 0.3 to 1 s. The same users need 2.5 to 2.8 s at p90 without a censor, so the target of 4 s leaves room for one fault that shows at once, and not for a stall.
Without UDP no STUN server gives a round trip, and an unanswered SYN takes the whole second.
In `udp-cut` the longest stalls have two faults in a row: a connection passes 4,600 more bytes, carries the standby for a second or two, and then stalls.

**Not built.** Dialing all fronts 0.25 s apart at each first launch would save up to a second. It would cost every new user four handshakes, and show each provider a burst to all fronts of a link.
Opening the standby at two fronts at once would save the second silence, and creates two sessions.

## Costs

- Without a censor, launches made 1.0 handshakes each by address and 1.5 by name, against 1.0 and 1.6 before (30 users, one run each).
- During `udp-cut` the 36 clients used 0.64 to 0.76 cores, against 0.52 with 0.4.0, which also lacks other changes.
- A user whose first front is silent costs each working front of the next three a handshake, where only one had it before.
- 200 chats on a shared uplink of 1 Mbit/s still recover from [a cut of 10 s](recovery-budget.md). They offered 0.88 Mbit/s in the next 10 s, and none broke (one run).
- Only Linux and Android show acknowledgements. Elsewhere a dropped ClientHello still costs a second, and a stall after TLS the hedge delay.

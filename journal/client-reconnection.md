# When the client asks for a relay

## Problem
A session has 60 s to find a working relay, and a censor may break 70% of them in ways that look like a slow link. Every attempt holds a volunteer's slot. Snowflake's fixed timeouts allow one attempt in up to 45 s.

## Design
One goroutine compares what a session has with what it needs after every event, and starts or releases matches. Carriers only report back. This replaced a first sketch with a goroutine and a lock per session: moving new streams to a second session, and sharing one backoff between sessions, both need one view of all of them.

Slow attempts are overlapped rather than cut short. A short timeout would starve a link whose every setup is slow; an overlapping attempt costs one slot, and becomes the spare if both succeed.

| Sequential, 8 s timeout (calculated) | Overlapped, up to four pending |
|---|---|
| 7 attempts in 60 s; 8% of reconnections fail at 70% blocking | about 28 attempts; under 0.01% |

## What was measured and changed
Figures are from the lab at a round trip of 170 ms, with host CPU at 55 to 80%.

- **Hedge delay.** At 1.5 times the last setup throughout, the slowest of four clients in `censor.yaml` needed 16.5 s to its first byte. Halving the delay after the first stall was a wrong guess: it is then below a normal setup, so every later attempt was hedged. It is now three quarters.
- **Who is blamed.** Reporting "no data" for a bridge's refusal would let one crash demote every relay that its clients try, so those are not reported. A failed DTLS handshake is "no data", not "no connection": hole punching worked, so the NAT classes were right.
- **Flows cut after the handshake.** A relay whose flow is cut after 20 kB passes every probe, and the broker then prefers it. The client now withdraws its success report. In `cut-after-handshake.yaml` (three seeds, CPU 85%) the slowest of four 5 MB downloads went from 19.7, 18.8, 23.1 s to 14.8, 15.6, 16.8 s; the median did not change.
- **Wrong classes.** Overlapping offers went out before the first failure was known, so a client with a wrong class burned four to six matches. An overdue match now steers the next offer, unless it has passed hole punching: a censor that stalls DTLS must not push everyone onto open relays.
- **Blocked UDP.** The first version recognised it only from failed matches. With no open relay free, every offer is refused instead, so the client said "no relay" and sent 17 offers in 35 s. A refusal without a STUN reply now warns and backs off too. STUN silence alone is never enough, since a client without STUN must still connect.
- **Refused spares.** With a limit of 30 s, 86 sessions sent 502 refused spare offers in 70 s, just when the pool was short. The limit is now 3 min, and only a granted spare resets it.
- **The end of a link outage.** The front's TCP dial was in SYN backoff when the link returned, and then carried an offer gathered during the outage, without a public address. After 59 s of blackhole, 11 streams of 12 clients broke. A resume without a STUN reply now polls STUN, and restarts with a new connection and offer at the first reply: 0 broke, and downloads ended 2.2 to 3.3 s sooner after outages of 55 and 51 s.
- **The interactive carrier.** It went to the fastest match, which changes every second on a lossy link, so carriers were opened and retired continuously. It now stays with one match.
- **The close frame.** Closing a carrier as soon as its path ended discarded the session's last frame. The owner then kept the session and its destination sockets for another minute, which showed as a drain that took 60 s in tests. The session now closes the carrier.

## A silent owner
The first design waited for another node to say "owner unreachable", and then retried the old session with a fresh match every few seconds. That node needs over 4 s to give up its link, so a new connection took 6.7 s. With 800 clients, 207 orphaned sessions burned 3,131 matches in a minute and starved the open relays, so users of other bridges waited up to 25 s.

| Option | Verdict |
|---|---|
| A shorter silence timeout between bridges | Rejected: it would cut every forwarded carrier during a one-second pause, and does nothing when the relay dials the dead node itself |
| Creating the session on the carrier whose attach failed | Rejected: a protocol change that saves one rendezvous, but only after the same 4 s |
| Treating an attach that stalls on an open data channel as suspicion | Chosen. The relay has just answered, so the fault is beyond it. A wrong guess costs a second session, which ends when the first recovers and its own streams finish |
| Retrying the old session over an extra carrier of the new one's relay | Chosen: no slot and no offer |

In `owner-loss.yaml` (nine clients, CPU 41%) the slowest new connection went from 6.67 to 2.65 s, and the matches from 58 to 30.

That left the clients for which no slot was free, since they held the scarce ones themselves: in `owner-loss-full-pool.yaml`, four of twelve had no new connection after 21 s. SCTP acknowledgements separate a dead relay from a dead bridge. A client that is refused now gives back a relay that acknowledges but leads nowhere, and all twelve connect within 3.6 s. It keeps a relay that does not acknowledge, because that may be a lossy path and the only one it will get.

With 400 clients and carriers on random bridges, the second session's own relay dials the dead node one time in four, until the brokers notice after 3 s. A stalled create therefore starts the next match at once, and later carriers wait for it only until it has stalled; a fixed wait of 1 s had added that second. p99 went from 7.3 s (CPU 67%) to 4.95 s (CPU 39%), so part of that gain may be the host's. Three runs at a load average above 200 gave 7 to 11 s. What remains is a client whose only slot leads to the dead node: its relay tries another after 5 s.

## Opens move, streams do not
An open that no bridge has answered carries no application bytes, so it is repeated on a new session when its own breaks, drains or is unreachable. At worst the destination sees one empty connection. An accepted stream never moves. Moving opens at the first suspicion was a mistake: when the old session recovered first, they were dialed twice on it for nothing. They now move only once another session works, which costs one round trip.

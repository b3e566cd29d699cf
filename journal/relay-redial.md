# A match outlives its WebSocket

## Problem
A match's WebSocket was fixed to its peer connection, so the only remedy for a silent bridge was a new match. A few seconds of delay near the
bridges caused 280,000 offers at full size, and a 2 s outage in a full pool broke the chats of 17 of 40 clients whose relays never failed.

## Decisions
- **State, not events, on the data channel.** The channel loses and reorders. Each side repeats only its newest numbered message. A request
  names the generation that it replaces, so one that crosses the relay's own redial is dropped. A second, reliable channel would have needed
  retransmission in the minimal SCTP.
- **Pings and the final close are two-byte datagrams.** A page cannot send a WebSocket ping, and a 0.2.0 bridge closes on any other kind of
  message. To 0.2.0 peers these datagrams are truncated packets. A WebSocket close code would have needed code on both platforms, and a
  closing handshake that the bridge otherwise skips.
- **A ping only after the client has repeated itself.** A ping after every unanswered datagram would follow each final acknowledgement.
- **A round trip that has doubled is measured again after 10 s.** Pings are rare, so at first one slow dial or late pong left a timeout of up to 5 s for the rest of the match.
- **A redial for silence is dropped if the old WebSocket answers first.** In a delay spike the old one needs one round trip and a dial four.
- **One WebSocket at a time carries data.** Keeping old channels on the old one would save a round trip in a drain, but the relay would have to
  read channel numbers. It does since [a very slow owner](bugs/very-slow-owner-loses-its-paths.md#without-the-standby) needed that; a drain still opens new channels.
- **The limit belongs to the slot.** A limit for each match gives a client a new burst with every match. One for the whole relay lets one client
  delay the others. A failed redial does not count towards the relay's pause, or a client could pause it by naming a dead node.
- **The owner counts matches, not paths.** After a silent ingress the older path may still look healthy. Counted as a spare, it would have
  let a broker reclaim the session's only slot.
- **Idle relays hear of an outage from the brokers.** A dial from each of 60,000 relays every 15 s would be 4,000 TLS handshakes a second, and
  a standing connection 3,000 sockets at each bridge. The flag in the poll's reply costs the bridges nothing, and a Chromium page showed paused bridges after
  9.6 s; the bound is about 15 s. It pauses the relay only together with an unanswered dial of its own, since one broker may be cut off. Before that rule, a page that showed the outage took clients for a further 10 s. A broker that starts during the outage does not report it.

## Results
`regression/ingress-loss.yaml`, with a native, a Chromium and a Firefox relay: the longest stall was 1.44, 1.73 and 1.64 s, with no new match
(host CPU 45-49%). In the 2 s outage in a full pool, all 8 clients of live relays kept their chats (one run, with the client's new policy).
A 0.2.0 client through a new relay, and a new client through a 0.2.0 relay, each downloaded 5 MB twice.

`BenchmarkRedialBurst`: a bridge of two cores takes 420 dials within the 250 ms over which they are spread, and delays an older carrier by 8-30 ms.
With 4,000 dials the last finishes after 7.3-9.9 s, and the older carrier waits up to 0.41 s. A wider spread would lengthen
every stall and help only that case.

**An end-to-end run on one host of 8 cores did not settle it.** One of three bridges was killed, while every user opened a new connection. One run each:

| Users, version | Peak host CPU | Offers in 25 s | Users with a spare after 5 s | New connection p50, other owners |
|---|---|---|---|---|
| 6,000, new | 100%, before the loss too | | | |
| 1,260, 0.2.0 | 99% | 3,874 | 44% | 10.6 s |
| 1,260, new | 98% | 769 | 100% | 7.3 s |
| 630, new | 55% | 131 | 100% | 1.5 s |

No stream of a surviving bridge broke in the last three. The new connection starts 0.5 s after the loss. It was as slow for users with no path through the lost
bridge, so the simultaneous opens or the shared host are suspected; the cause was not found.

## Amplification, by reading
An attempt makes at most two dials, the second after 1.5 s, and waits 10 s for them. Saturated bridges therefore get at most twice the needed handshakes in each
10 s, and failed attempts back off to 4 s. A full bridge refuses before TLS. The second dial stays, because a page cannot tell a slow node from a silent one.
No rule was found that could be deleted.

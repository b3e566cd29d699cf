# Matching without STUN

**Problem.** With the probes down, and no other STUN server, clients and relays had no public candidate. The broker took such a client for symmetric, and a
relay's answer was empty. Two chats broke beside four idle relays, although every router preserved ports and the front saw every address.

| Option | Result |
|---|---|
| Send the private host candidate, and let the broker replace its address | Not built. It shows the local network to the broker, and a page has only an mDNS name |
| A candidate at 0.0.0.0, which needs no new field | Not built. Five filters drop such candidates, and the relay reads "has a candidate" as "STUN works" |
| The broker tells each peer its address, and the peer builds the candidate | Not built. A client's first offer would need a further round trip |
| Only the peer's last known address | Not enough alone: a peer that starts during the outage has none |
| **Local ports in the descriptor, completed by the broker** | Chosen. Old peers ignore the field, and get the candidates |
| **The client also adds its last known address** | Chosen. An offer inside a session has no front's view, nor has one to a front over IPv6 |

## The client's class

Stating the measured class without STUN is wrong behind a router that keeps one mapping but changes the port. Such a client must still get an open relay.
So the client records whether each observed mapping kept the local port.

My first plan counted a failed trial as evidence of blocked UDP, like any match without STUN. A client behind a symmetric NAT, with only STUN blocked,
would then have backed off for up to 15 minutes after two trials, where it used to wait in line for an open relay. Trials have their own backoff instead.

The first version also let every unobserved client try an ordinary relay. The lab's test of blocked UDP then failed: such a client used 28 slot-seconds in a 25 s run, where it
had used none. In a national block of UDP that would drain the pool. The client cannot tell the two cases apart, but the broker can: in an outage of STUN, relays' answers lack it too.
So a trial needs two such answers in a row. A client that starts while only its own STUN is blocked still needs an open relay first, from which it learns its mapping.

A relay's observation cannot disprove preservation: a router that changes the port after an unsolicited packet does so in every match with an open relay.
For those routers the offer keeps its second socket, as it does with STUN.

## Figures

Two clients lose both relays 10 s after the probes, and four idle relays remain. The host's CPU was at 61%.

| Version | Seeds | Broken chats | Longest stall |
|---|---|---|---|
| 5081176 | 2 | 2 of 2 | |
| With local ports | 3 | 0 of 2 | 5.5 s each |

Of the 5.5 s, the client and the relay each wait 2 s for STUN once. Later gatherings wait 0.6 s.
`lab/scenarios/regression/stun-down.yaml` adds a Chromium relay and a client that starts during the outage. Its stalls were 5.0 and 8.6 s at 72% CPU.
In the longer one the first offer was refused, and the client waits 5 s after a refusal until a match without STUN has worked.

In `censor-stun`, where open relays are free, the slowest 1 MB download took 5.5, 6.7 and 10.7 s on three seeds, against 13.2, 8.4 and 6.5 s at 5081176 (45 to 57% CPU). That shows no difference.

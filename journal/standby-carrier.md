# The standby's wire method and links

## Problem
A session whose relays were gone waited 2 s at best for a new one, and for ever in a full pool. The standby gives it a path through a front.
That path must pass any CDN, add no round trip to a stall of about 1 s, and tell a bridge nothing about the user.

## The prototype
It used one full-duplex HTTP/2 POST for each carrier, and a WebSocket from the front to the bridge. It had no authentication and no limits.
Single runs on mobile links with 0.5 to 3% loss; stalls are p50 and p99 in seconds.

| Scenario | Without | Standby held, holdoff 200 ms |
|---|---|---|
| Only relay lost | 2.09; 3.89 | 0.58; 1.14 |
| Site loss (with the standby, no spare) | 0.60; 5.12 and 0.58; 4.72 | 0.81; 1.89 and 0.81; 1.76 |
| Bulk on one relay (no holdoff) | 3.04; 36.5 | 1.23; 11.2 |

## Wire method
These come from five CDNs' documentation. No real CDN was tested.

| Option | Verdict |
|---|---|
| Full-duplex POST | Most CDNs buffer a request. It would need a second method beside it |
| WebSocket | A paid or optional feature on three of five. Over HTTP/1.1 it needs its own connection, which costs two round trips and shows to a censor |
| A long GET and numbered POSTs | Two of five need configuration to stream a response |
| Complete POSTs, one in flight, as in meek | Passes all five, but data waits up to a round trip |
| **Complete POSTs, several in flight** | Passes all five. It is the only method that was built |

The table shows what each rule gains, with only that rule changed. It is from the virtual clock of `standbyserver`'s tests: a round trip of 300 ms,
and 50 packets a second downstream for 10 s after an idle minute. Delays are beyond the one-way trip.

| Variant | Longest delay in the first 0.5 s | Later delay, p50; longest | Requests |
|---|---|---|---|
| One request in flight | 284 ms | 151; 301 ms | 35 |
| Two | 144 ms | 75; 151 ms | 68 |
| One when idle, six when busy | 283 ms | 28; 60 ms | 163 |
| Two and six, each answered at once | 263 ms | 51; 200 ms | 200 |
| **Two and six, with spaced responses** | 143 ms | 29; 60 ms | 166 |

Without spacing, a burst uses up the held requests, and what follows waits for the client's next ones.

**Wrong guess: requests need no numbers,** since the session resends what is lost. But a proxy that repeats a request discards one copy's response, and the front
cannot tell which. With 2% of requests cut and 2% repeated, 165 of 5,000 packets were lost, on a path that the session treats as reliable.
With numbers, all copies get the same response, and none was lost.

**Repeated hellos.** The path repeats its hello after 300 ms, while TCP and TLS still take 500 ms. The first request then held three hellos, and the
owner answered again. Dropping the copies until a front accepts took launch to first byte from 1.617 to 1.594 s (round trip 250 ms, 700 kbit/s up, no loss, five clients).
Behind the lab's CDN it was 1.88 s, which looked like a cost of buffering. It was nginx's default of TLS 1.2; with TLS 1.3 it is 1.60 s.

Behind that CDN, with 2% of requests cut and 2% repeated, `bench/standby/no-spare` had stalls of 0.62 s (p50) and 1.27 s (p99) in 136 samples, against a control of 1.02 s.
That is one run at 56% CPU, before the last two changes. Another on three busy cores, with 18% of the packets late, had 0.77 and 2.29 s.
A run after them had 0.61 and 1.98 s (134 samples, 60% CPU): two samples had gaps of 2 s, and the cause was not found. It did not recur in 262 samples with 3% loss
(longest gap 1.24 s direct, 1.17 s behind the CDN), nor with a fifth of the requests cut (1.20 s) or repeated (0.71 s).
`bench/standby/site-loss` behind the CDN had 0.84 and 1.70 s (294 samples, control 1.20 s, 44% CPU).

## How a front reaches a bridge
| Option | Verdict |
|---|---|
| Fronts become members of the manifest | Every existing front needs a key and a publication. The most exposed host would get a lasting identity |
| A token at the bridge's public WebSocket | Needs no firewall rule, but passes the bridge's overload gate and any proxy before it, and needs a second multiplexer |
| **A temporary key that a broker vouches for, at the link port** | No step for the operator beyond the firewall. It reuses the forwarding links |

A front that is removed keeps its credential for up to 24 hours, unless a revocation replaces the bridge secret. A shorter time would
end the standby during an outage of the brokers, or for a bridge whose clock is off.

## A silent bridge
The prototype pinged every 50 ms, and closed its carriers after 300 ms without a pong. A pong's delay includes the distance, so that calls a far bridge dead.
Now the bridge sends heartbeats one way, and the threshold grows with the handshake's round trip and with recent gaps.
Silence is a state and not an error, so a bridge that pauses for a second loses no carrier.

Three first versions blamed the wrong party:

- A front that lost its own network reported every bridge. It now blames one only while it hears another.
- Any failed dial counted as a dead bridge. An old release, or one that has just replaced its secret, answers and refuses.
- A dial that timed out during a pause left the bridge marked as down after its link had recovered.

# Signaling over DNS failed through a stock Unbound if UDP was blocked too

**Found by** three independent testers, of signaling, of the core and of standards.

**Symptom.** With the fronts and all UDP blocked, a client behind Unbound 1.17.1 opened 150 TCP connections in 45 s and never connected. In mid-use its chat broke after 64 s, beside free TCP relays (3 of 3 runs each).
With `incoming-num-tcp: 200` it connected in 13 s. It also worked at a round trip of 10 ms, and with BIND, Knot and PowerDNS.

**Cause.** `net.Resolver` opens a connection for each query, and a transfer runs up to 32 at once. Unbound has 10 handlers, and cuts their timeout to 200 ms when they are busy. RFC 7766, section 6.2.2, asks for one connection.

**Fix.** All queries to one server share up to four connections, and at most eight are pending. One connection would serialize them at dnsmasq, behind a fetch that the gateway holds.

| Version | Launch, with Unbound as the resolver | In mid-use, through forwarders that open a connection for each query |
|---|---|---|
| Four connections | 13 s | The chat broke |
| At most eight pending queries, or four | 14 s | The chat broke |
| **A cancelled query leaves the queue** | | The chat went on after 17 s; with four, 19 s |

**Wrong guess:** that eight were still too many for Unbound. `net.Resolver` awaits a cancelled query until its timeout, so each repetition kept its slot, and two transfers at once filled the queue.
At a round trip of 400 ms the launch takes 23 s.

**Tests.** `TestConcurrentQueriesOverTCPFitTheConnectionsOfAStockUnbound`, `TestPipelinedQueriesGetTheirOwnResponses` and `TestCancelledQueriesDoNotDelayTheNext`.

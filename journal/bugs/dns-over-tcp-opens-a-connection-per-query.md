# Open: signaling over DNS fails through a stock Unbound if UDP is blocked too

**Found by** three independent testers, of signaling, of the core and of standards.

**Symptom.** With the fronts and all UDP blocked, a client behind Unbound 1.17.1 opened 150 TCP connections in 45 s and never connected. In mid-use its chat broke after 64 s, beside free TCP relays (3 of 3 runs each).
With `incoming-num-tcp: 200` it connected in 13 s. It also worked at a round trip of 10 ms, and with BIND, Knot and PowerDNS.

**Cause.** `net.Resolver` opens a connection for each query, and a transfer runs up to 32 at once. Unbound has 10 handlers, and cuts their timeout to 200 ms when they are busy. RFC 7766, section 6.2.2, asks for one connection.

**Not tried.** Pipeline a transfer's queries on one connection.

**Test.** `TestConcurrentQueriesOverTCPFitTheConnectionsOfAStockUnbound` is expected to fail.

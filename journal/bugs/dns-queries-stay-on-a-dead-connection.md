# Queries over TCP stayed on a dead connection

**Found by** an independent tester of [the shared connections to name servers](dns-over-tcp-opens-a-connection-per-query.md), before their release.

**Symptom.** The fronts and UDP port 53 were blocked, and a filter froze each TCP connection to Unbound after some packets. Two launches each, at a round trip of 80 ms:

| Packets before the freeze | One connection for each query | Shared connections | Fixed |
|---|---|---|---|
| 18 | 5.5, 5.5 s | 16.3, 16.4 s | 7.0, 7.0 s |
| 12 | 5.5, 5.4 s | None in 40 s | 10.4, 8.8 s |

**Cause.** A silent connection had 10 s, but `net.Resolver` ends a query after 5 s. The connection then counted as idle, so it got the repetition and another 10 s.

**Fix.** A connection closes if its last query ends without a response. Once it has answered, it may be silent for only 1.5 s more than its first response took. Its queries then go to another.
Without a filter, a launch through a stock Unbound takes 6.1 s as before.

**Test.** `TestQueriesLeaveAConnectionThatFallsSilent`.

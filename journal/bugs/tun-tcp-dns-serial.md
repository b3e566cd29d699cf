# One slow DNS query over TCP delayed every other

**Found by** an independent test of the client.

**Symptom.** After a start that took 20 s to find a relay, three lookups with a silent name server made every name fail for 80 s. In 0.3.1 each took 10 s.

**Cause.** systemd-resolved changes to TCP while the tunnel is down, and then sends all queries on one connection. The device answered them in turn.
The longer timeout of [tun-dns-timeout.md](tun-dns-timeout.md) made that worse, because the old one closed the connection and so dropped the backlog.

**Fix.** The connections share 128 queries in progress, beyond which each has one. A first version allowed 128 to each, so that three took all 256 slots and one was reset.
A connection's idle timeout runs only while it has no query. In the test's script the other names now load within 25 ms.

**Cost.** Responses can come in another order than the queries, as RFC 7766 allows.

**Test.** `TestSlowQueryDelaysNoOtherOnItsConnection`, `TestConnectionAnswersMoreQueriesThanThereAreSlots`, `TestPipeliningConnectionsDoNotExhaustTheQuerySlots`,
`TestWaitingQueryTakesASlotThatAnotherConnectionReleases`.

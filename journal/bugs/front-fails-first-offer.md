# A front answered 502 to an offer just after its start

**Found by** repeating every test under CPU load.

**Symptom.** `TestProxyKeepsItsConnectionWhenConnectionsRunShort` got 502 in 14 of 400 runs, with two healthy brokers.
`TestOriginServesOnlyItsCDN` did so in 1 of 17.

**Cause.** The product. A node that had not yet answered a health check counted as stalled. If the other node answered its first check while a
request was being sent to this one, the front cancelled the request, and it may not repeat a client's. The same could follow an outage of all brokers.

**Fix.** A sent request leaves only a node that has answered a check since it came up. The first test then passed 400 of 400 runs.

**Cost.** If a node hangs between a new connection's PING and its first health check, the requests on it wait until it is down, about 3 s, or 10 s
if the check's dial is unanswered. That was already so whenever no other node was responsive yet.

**Test.** `TestClientRequestStaysOnANodeThatAwaitsItsFirstHealthCheck` fails 100 of 100 runs without the fix, and 0 of 1,000 with it.

# A front that was short of connections closed its CDN's

**Found by** a code review.

**Symptom.** Above 80% of `max_connections`, each client's reply closed the connection, also one that a CDN shared among many users.

**Cause.** The rule did not ask who held the connection.

**Fix.** Connections of trusted proxies and of the CDN stay open.

**Test.** `TestProxyKeepsItsConnectionWhenConnectionsRunShort`.

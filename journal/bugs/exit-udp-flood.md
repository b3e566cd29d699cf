# The limits on unanswered datagrams left floods, and let a few sessions stop others

**Found by** a code review.

**Symptom.** One session could send 20 datagrams a second to each of a network's 256 silent hosts. 25 sessions used up the node's 500 a
second for one host, so that nobody else could start a handshake with it.

**Cause.** The limits were only per host, and the node's was first come, first served.

**Fix.** A session has one limit for a /24 or /48. Half of the node's burst is kept for each session's first 10 datagrams to the host, which
return at one in 5 s; using that up takes about 2,500 sessions.

A limit: a port that answers gets datagrams at the session's full rate. A credit of datagrams for each reply was built and taken out.
It stops a flood after one reply, but a port that answers once usually answers again. Of 18,000 datagrams, a credit of 1,000 passed all to a
flooded host that answered one in 100, and so did a credit of 100. A sender that got one reply in 4,500, like a one-way tunnel of 5 Mbit/s with a
keepalive every 10 s, kept 22% and 2%. `session_max_mbit` bounds the rate, and now has a default.

**Test.** `TestSessionHasOneLimitForANetwork`, `TestFewSessionsCannotUseUpTheLimitForAHost`. `TestDefaultSettingsBoundAFloodOfDatagrams`.

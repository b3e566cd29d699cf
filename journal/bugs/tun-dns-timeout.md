# A DNS query through TUN got no response if the exit's name server was silent

**Found by** an independent test, as a suspicion. It then showed on real processes.

**Symptom.** `dig` timed out over UDP, and got an end of file over TCP, instead of SERVFAIL.

**Cause.** The device abandoned a query after 10 s. With the default `resolv.conf` the exit needs 10 s to give up on one name server, and it allows a lookup 20 s.

**Fix.** The device waits 25 s for the exit. A SERVFAIL of its own after 10 s was rejected: it would also answer while the tunnel connects, and resolvers may cache it.
A query that goes to the server that it names still has 10 s, and gets no response if that server is silent.

**Cost.** While the tunnel is down, a query holds one of the 256 slots for 25 s instead of 10 s. An application with a shorter timeout than the exit's still times out first.

**Test.** `TestQueryTimeoutExceedsThatOfTheExit`, `TestTUNAnswersServerFailureIfTheNameServerOfTheExitIsSilent` (tag `lab`).

# Open: two routers that change ports on a collision never connect

**Found by** the NAT matrix.

**Symptom.** Both measure as port-restricted and are matched. The attempt fails, and the client tries another relay.

**Cause.** Whichever side sends first makes the other's router change its port ([ice-agent.md](../ice-agent.md)).

**Fix.** None. A first check with a low TTL from the deferred socket should open the client's router alone. It was not built: on a mobile link most
setups would send one, no browser does, and a censor could recognize the client by it.

**Test.** `TestTwoCollidingRoutersConnect` (tag `lab`) is expected to fail.

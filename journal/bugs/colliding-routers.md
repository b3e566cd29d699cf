# Open: two routers that change ports on a collision never connect

**Found by** the NAT matrix.

**Symptom.** Both measure as port-restricted and are matched. The attempt fails, and the client tries another relay.

**Cause.** Whichever side sends first makes the other's router change its port ([ice-agent.md](../ice-agent.md)).

**Fix.** None. A first check with a low TTL from the deferred socket should open the client's router alone. It was not built: on a mobile link most
setups would send one, no browser does, and a censor could recognize the client by it.

A second attempt was built and rejected. Neither router sees a collision if the two first checks cross on the way. The relay contacts the deferred socket 1.2 s after its answer, so the client sent
from it 1.2 s after its estimate of that answer. The error must be less than the one-way delay between them.

| Estimate of the answer's time; only colliding routers, one run each at 57-63% CPU | Client's delay 50 ms | 130 ms | All matches that carried data |
|---|---|---|---|
| Three quarters of a round trip after the offer | 3 of 89 | 30 of 35 | 27% |
| Halfway between the offer and its reply, at most a round trip after the offer | 24 of 33 | 25 of 30 | 78% |

A late check, however, fails with an ordinary relay too, and the margin for that falls from most of a second to the one-way delay. On three busy cores with 2% loss, such pairs failed in 6 of 310 matches, against 1 of 309 before.
The gain is of the same size, because the broker soon learns to avoid two colliding routers: `nat-collision.yaml` without the standby had 95.9% before, and 96.3% with the first estimate.

**Test.** `TestTwoCollidingRoutersConnect` (tag `lab`) is expected to fail.

# Clients whose large packets were dropped demoted healthy relays

**Found by** an independent test of the core.

**Symptom.** With 14 relays and 8 filtered clients, other clients were refused for 15 to 45 s beside at least 12 free slots.

**Cause.** A client's failures stopped counting against relays only once it had a penalty for their class. A match that connects and carries no data clears that penalty.

**Fix.** They also stop counting after three [consecutive failures](failing-group-never-left.md) of any kind. In the same case the other clients waited 0.4 s.

**Cost.** A faulty relay is not blamed by a client that has just failed three times. Each client's first three failures still count, as do all those of a 0.2.0 client.

**Test.** `TestClientsWhoseMatchesKeepCarryingNoDataDemoteNoRelay`.

# Users could make a bridge declare its exit failed

**Found by** an independent test of the bridge.

**Symptom.** `exit_healthy` fell to 0 while users held every source port toward the only canary.

**Cause.** EADDRNOTAVAIL counted as an unreachable canary.

**Fix.** A check that gets no port or descriptor changes nothing. A route check tells that case from an exit address that the host has lost,
which gives the same error.

**Test.** `TestExhaustedPortsDoNotChangeTheExitsHealth`.

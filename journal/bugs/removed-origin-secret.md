# A removed `origin.secret` stayed valid

**Found by** an independent test of deployments.

**Symptom.** After the documented change, the old secret still reached the brokers until some later restart.

**Cause.** The front read the file only at start.

**Fix.** It reads the file every second.

**Test.** `TestOriginServesOnlyItsCDN`.

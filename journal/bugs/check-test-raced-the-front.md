# A test ran `check` before the front had reached its broker

**Found by** an independent test of the operator's tools.

**Symptom.** `TestCheckFailsOnCertificateFilesThatCannotBeReloaded` failed 18 of 48 runs on idle cores, and none of 10 on busy ones.

**Cause.** The test was wrong. A front that starts before its broker answers 502 until its next health check, 100 ms later.

**Fix.** The test waits until the front logs that the broker is up. It then passed 48 of 48 runs.

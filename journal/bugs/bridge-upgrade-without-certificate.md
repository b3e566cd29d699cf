# A reload replaced a bridge with a process that had no certificate

**Found by** an independent test of the operator's tools.

**Symptom.** After a change from certificate files to an ACME authority that did not answer, `pathfrost upgrade` exited 0. No relay could
complete TLS, and a chat in the old process was reset.

**Cause.** The new process reported itself ready before it had loaded or ordered any certificate.

**Fix.** It first loads every ACME certificate from the state directory, and fails if one is missing, which leaves the old process serving.

**Cost.** A new ACME name needs a restart.

**Test.** `TestFailedUpgradeChangesNothing`.

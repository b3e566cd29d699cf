# `publish` reported a revocation that every member refused

**Found by** an independent test of the operator's tools.

**Symptom.** With a replaced signing key it printed "revoked" and exited 0, because a revoked node had saved the manifest.

**Cause.** A refusal counted as an unreachable node.

**Fix.** A node that does not accept the key answers with its signed member list, which names the newer serial. A revoked node passes on the
list that revoked it. `ErrOutdated` from any node makes the exit status 1, and "revoked" is printed only after a member has saved the
manifest.

**Test.** `TestReplacedKeyAndReusedSerialAreRefused`, `TestPublishIsATransactionUnderRandomFaults`.

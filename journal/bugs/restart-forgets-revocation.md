# A restarted node forgot its revocation

**Found by** a code review.

**Symptom.** A revoked bridge that restarted and reached no peer counted as a member again.

**Cause.** The proof was only in memory.

**Fix.** It is saved as `revocation.bin` and read at the start.

**Cost.** One file, which earlier releases ignore. A damaged one is ignored until a peer answers, and an unreadable one prevents the start.
A restart no longer recovers a node that a second copy of `operator/` revoked by mistake: use a new signing key with `--readmit`.

**Test.** `TestRevokedBridgeStaysRevokedAfterARestartWithoutPeers`.

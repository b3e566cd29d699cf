# A restarted node forgot its revocation

**Found by** a code review.

**Symptom.** A revoked bridge that restarted and reached no peer counted as a member again.

**Cause.** The proof was only in memory.

**Fix.** It is saved as `revocation.bin` and read at the start.

**Cost.** One file, which earlier releases ignore.

**Test.** `TestRevokedBridgeStaysRevokedAfterARestartWithoutPeers`.

# An old process of 0.3.0 ignored a revocation

**Found by** a code review.

**Symptom.** It kept its carriers after its upgraded bridge was revoked.

**Cause.** That release does not read the proof.

**Fix.** The newest process sends it an expired drain deadline and closes its link.

**Cost.** An old process of 0.3.1 cannot be told apart and also stops, so a readmission does not resume its sessions.

**Test.** `TestRevokedBridgeStopsAnOldProcessThatIgnoresTheProof`.

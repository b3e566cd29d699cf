# A revoked broker kept its relays for up to 20 s

**Found by** an independent test of brokers and fronts.

**Symptom.** After a broker's revocation, the relays whose polls it held were out of the pool until those ended.

**Cause.** The node refused new requests once it knew of its revocation, and went on holding the polls that it had.

**Fix.** It returns them, and the front passes the next ones to another node. A seized node need not do so. An answer in flight is still lost at a revocation, because its match ID is under the revoked secret; the client sends a new offer.

**Test.** `TestRevokedNodeReleasesItsPolls`.

# A lagging node blocked the replacement of the signing key

**Found by** an independent test of the fix that lists what a recovery reverts, which caused it.

**Symptom.** A node had missed the publish that added a front. `publish` with a new signing key was refused, with the false message that this node's version removes the front.

**Cause.** A lower version counts as another copy's if it lists an unknown node. A node that only a pending publish revokes counted as unknown, and so did one that 0.2.0 had revoked.

**Fix.** The first no longer counts. If either manifest is of 0.2.0, no node counts as unknown while a member has this copy's manifest, which replaces the lower version anyway.
A lower version also never counts as the removal of a front; its differences are only listed. Exempting every manifest of 0.2.0 let an old copy revert changes without listing them (`TestRecoveryWithoutAHistoryComparesALowerVersion`).

**Test.** `TestPendingRevocationLeavesALaggingNodeAnAncestor`, `TestRevocationWithoutAHistoryLeavesALaggingNodeAnAncestor`. `TestLaggingNodeIsAnAncestorWithoutACurrentMember`.

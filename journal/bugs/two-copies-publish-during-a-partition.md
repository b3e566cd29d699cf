# Two copies of `operator/` can both publish during a partition

**Found by** a code review.

**Symptom.** A second copy of `operator/` publishes while it reaches only nodes that missed the first copy's last change. Both exit 0.

- If the two revoke different nodes, each side keeps its manifest. `check` and `publish` fail until the signing key is replaced.
- Otherwise one change can overwrite the other, unless that was a revocation. `check` from the other copy fails.

**Cause.** One reachable node confirms a change, so two publishes need have no node in common. The second cannot tell a current node from one
that missed a change.

**Fix.** [A majority's compare-and-swap, and revocation records that merge by union](../manifest-majority.md). An earlier version of this report argued that no fix exists while one
node suffices to revoke. It assumed that settings and revocations share one document and one quorum.

**Test.** `TestNodesConvergeAfterTwoCopiesRevokeDuringAPartition`, `TestOldCopyKeepsAChangeThatItMissesDuringAPartition`, `TestNoConfirmedChangeIsLostUnderRandomFaults`.

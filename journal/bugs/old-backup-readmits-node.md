# An old backup readmitted a revoked bridge

**Found by** an independent test of the operator's tools.

**Symptom.** After one publish that reached no node, or was stopped by Ctrl-C, a restored `operator/` published with exit status 0. The
revoked bridge then owned sessions.

**Cause.** Each attempt raised the local version, also when no node had answered, and only versions were compared. An interrupt looked like
unreachable nodes.

**Fix.** `publish` fetches each node's signed manifest and refuses one that this copy does not descend from. It writes nothing after an
interrupt, nor when no node answers, unless it adds a node. A manifest lists the keys that were revoked under its signing key, and a node
refuses one that lacks any. A revocation adds 65,536 to the sequence, so that clients too rank it above what an old copy publishes during a
partition. A quorum was rejected: one reachable node must be enough.

**Cost.** The manifest has a new last field, which earlier releases ignore. After a revocation, nodes refuse what an earlier release's
`publish` signs. Two copies that revoke different nodes during a partition need a new signing key.

**Test.** `TestOldCopyIsRefusedAfterAnyNumberOfAttempts`, `TestInterruptedOrUnansweredCheckFails`,
`TestHigherVersionDoesNotUndoARevocation`, `TestOldCopyKeepsAChangeThatItMissesDuringAPartition`, `TestPublishIsATransactionUnderRandomFaults`.

# Two copies of `operator/` can both publish during a partition

**Found by** a code review. Open.

**Symptom.** A second copy of `operator/` publishes while it reaches only nodes that missed the first copy's last change. Both exit 0.

- If the two revoke different nodes, each side keeps its manifest. `check` and `publish` fail until the signing key is replaced.
- Otherwise one change can overwrite the other, unless that was a revocation. `check` from the other copy fails.

**Cause.** One reachable node confirms a change, so two publishes need have no node in common. The second cannot tell a current node from one
that missed a change.

**Fix.** None is possible while one reachable node is enough to publish.

1. The second copy has the same files and gets the same answers as the only copy of a deployment whose other nodes are down. That one must be able to revoke, so both sign and exit 0.
2. Neither signed manifest then has both changes, and nodes hold no key to sign a third. After two revocations, each manifest also seals its secrets to the node that the other revokes.
3. So the nodes either choose one and lose a confirmed change, or keep both. They choose, unless that would lose a revocation.

These were considered and not built:

- A majority for each publish removes step 1, but an operator who reaches under half of the nodes could not revoke one.
- A precondition on every publish that misses a node keeps the overwritten setting, but that node then refuses the second copy's revocation.

[A new signing key](new-key-undoes-unseen-revocation.md) is rare enough to need every member's answer.
Keep one copy in use. After a restore, publish only while `status` reaches every node.

**Test.** Expected to fail: `TestNodesConvergeAfterTwoCopiesRevokeDuringAPartition`, `TestOldCopyKeepsAChangeThatItMissesDuringAPartition`.

# A new signing key undid a revocation that only an unreachable node had

**Found by** a code review.

**Symptom.** An old copy of `operator/` published a new signing key while it reached only nodes that had missed a revocation. It exited 0, the revoked
bridge got the new secrets, and every node listed it again after the partition.

**Cause.** One node confirms a revocation, and one answer was enough for a key replacement, so the two needed no node in common.

**Fix.** A key replacement signs nothing until every member that it keeps has answered, or the operator has named it in `--skip-unreachable`.
A revocation still needs one node.

Letting the node that knows of the revocation refuse the new manifest was rejected. The secrets are by then sealed to the revoked node and clients
prefer the higher serial, and a thief could keep the stolen key valid on a node by revoking others there.

Nodes that the same publish revokes are not asked, because they may be seized or gone. A revocation that only they have is lost with them.

**Cost.** Replacing the key while a node is down takes a second command. The refusal prints the flag.

**Test.** `TestNewSigningKeyKeepsARevocationThatItMissesDuringAPartition`, `TestNewSigningKeyNeedsAnAnswerFromAPendingNodeThatAMemberLists`,
`TestKeyReplacementNeedsEveryMemberOrItsName`.

# A bridge that knew of its revocation kept its sessions

**Found by** an independent test of the operator's tools.

**Symptom.** While the relays reached no front, a client opened new streams through a revoked bridge for all 242 s of the observation. The bridge's `/readyz` said "revoked".

**Cause.** The bridge used the proof only for readiness. A connected client gets directories from its owner, which gets none once it is revoked, so only a relay's new directory ended the session.

**Fix.** While a signed member list proves the revocation, a bridge refuses connections and channels, and closes its carriers and paths. The client's next offer brings it the directory.
Connections are refused before the WebSocket's upgrade, and carriers get no `end` signal, so relays dial another node. The newest process passes the proof to the old ones.
A newer manifest that lists the node undoes this. In the test's script the last stream now starts 0 to 3 s after the publish (5 runs, load 26 to 63).

**Rejected.** `CheckMembership` also fails for a node that waits for its admission, which must serve. Closing only the carriers would leave the paths that a lagging ingress forwards.

**Probes** also serve after their revocation. That is unchanged: they hold no session, brokers refuse their proofs, and a refusal would not hide a sender's address from the host.

**Cost.** One optional field between a node's processes, and the refusal reason `revoked`. A revocation with a stolen signing key now stops a bridge at once.

**Limits.** A modified bridge can ignore the proof, and one that reaches no peer has no proof.
Those sessions end when the relay or the client gets the directory.

**Test.** `TestNoGenerationOfARevokedBridgeServesUntilItIsReadmitted`, `TestRevokedBridgeClosesCarriersWithoutTheEndSignal`, `TestLaggingBridgeServesButReachesNoRevokedOwner`.

**A further cost,** which the fix's independent test found. A member list does not tell a revoked node from one that its signer never knew. So an outdated copy of `operator/` that revokes
another node and reaches a higher version during a partition stops a bridge that only the current copy lists, in 4 of 4 runs. A new signing key with `--readmit` restored it within 2 s.
We kept the fix, because a revoked host that goes on seeing destinations is worse. Signing the revoked keys into the list was not tried.

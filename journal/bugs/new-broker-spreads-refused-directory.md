# A new broker gave clients a directory that the members refused

**Found by** an independent test of the operator's tools.

**Symptom.** An old copy of `operator/` replaced a broker while the operator's machine was offline. Every member refused that manifest, but the new broker
gave its directory to clients and relays. They then refused the members' directory as older, also after the newest copy had published again.

**Cause.** Only a node that receives a manifest tested [its precondition](offline-publish-spreads-from-new-node.md). The new node starts with it, and only logged the refusals.

**Fix.** The new node is not ready, and a broker answers no client or relay, while a peer does not take its manifest and shows a signed member list that is above the
precondition's version and lacks the node. An error text alone is not believed, because a seized peer could send it. The node asks its peers before it listens.

That left a new broker which reached no member serving, since it cannot tell a partition from the loss of all other hosts. The operator can: lost hosts are removed from
`deployment.toml`. The precondition now lists the members that are kept, and a new node serves only once one of them has accepted its manifest, or if there is none.
`publish` counts a confirmation by the same rule. The file `joined` keeps the result, so that a restart needs no peer.
A member that has itself missed the newer copy's change does accept the manifest; that is [two copies in a partition](two-copies-publish-during-a-partition.md).

**Cost.** An optional field in the manifest. A node that was added while no member answered is not ready while every kept member is down.

**Replaced** by [the majority](../manifest-majority.md): nothing is signed while no member answers, unless the operator names the lost nodes.

# An old copy readmitted a revoked bridge through a node that it added

**Found by** an independent test of the operator's tools.

**Symptom.** An old backup of `operator/` replaced a bridge while the operator's machine was offline. The new bridge sent that manifest to
every member, and the next publish exited 0. A bridge that 0.2.0 or another signing key had revoked owned sessions again; newer nodes and
settings were lost.

**Cause.** A publish that adds a node signs although no member answered. Nothing then compared that manifest with the members' own.

**Fix.** Such a manifest names the manifests that it descends from, and a node that knows of any other, not older, refuses it. An answer
from a node that the unfinished publish added does not count as a member's. It is sent only over `pathfrost-publish/2`.

Two attempts were dropped. Refusing to sign stops an operator who reaches only the new host. Letting the sender compare versions missed a
revoked bridge of 0.2.0, which shows its old member list and then reported itself ready.

**Cost.** An optional field in the manifest, and a second protocol name. A new node cannot pass such a manifest to a node of 0.2.0: the
operator must reach a member, or upgrade one.

**Replaced** by [the majority](../manifest-majority.md): nothing is signed while no member answers, unless the operator names the lost nodes.

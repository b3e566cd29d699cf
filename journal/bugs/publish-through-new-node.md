# A publish that reached only a new node never spread

**Found by** an independent test of the operator's tools.

**Symptom.** It exited 0, and the bridge that it revoked stayed a member.

**Cause.** Manifests were only pulled, from nodes in the puller's own manifest.

**Fix.** A node sends its manifest to a peer that has an older one. A new node's confirmation counts only once it has passed the manifest to
an earlier member.

**Test.** `TestManifestSpreadsFromANodeThatNoPeerKnows`, `TestUnconfirmedPublishKeepsTheLinkAndIsShownAgain`.

# The documented installation of a successor started the revoked node

**Found by** an independent test of deployments.

**Symptom.** `mv` put the new directory inside the old one. Removing `/var/lib/pathfrost/bridge` removed only a link, and left the keys.

**Cause.** With `DynamicUser`, the first start moves the directory to `/var/lib/private`, which no document named.

**Fix.** The manual names both paths, and uses `mv -T`, which fails while the old node is there.

**Test.** `TestDocumentedInstallationRefusesAnOccupiedHost`.

# Two manifests of one version never converged

**Found by** an independent test of the operator's tools.

**Symptom.** Two publishes at once caused this in 44 of 45 rounds, and `check` passed.

**Cause.** Nodes and `check` compared only versions, and `publish` took no lock.

**Fix.** `publish` locks the directory. A fetch carries the manifest's SHA-256, and of two with one version the greater digest wins. `check`
compares each node's manifest with the operator's.

**Test.** `TestTwoManifestsOfOneVersionConverge`, `TestLockExcludesASecondPublisher`, `TestCheckFailsOnAnotherManifestOfTheSameVersion`.

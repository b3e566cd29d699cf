# The operator's commands refused a relay front that is not listed

**Found by** an independent test of the operator's tools.

**Symptom.** `status`, `check` and `publish` refused a `deployment.toml` of 0.2.0 whose `relay_url` names a front that is kept out of the
directory.

**Cause.** The guard against a removed front's `relay_url` was part of the file's validation, which cannot tell a removed front from one
that was never listed.

**Fix.** `publish` compares with the previous manifest, and refuses only the removal of a front that had this URL. The manifest does not say
which fronts are behind a CDN, so removing one of two that share an unlisted `relay_url` is refused too. Publish without the key, then add it again.

**Test.** `TestRelayURLOfAnUnlistedFrontIsAccepted`, `TestRelayURLOfADroppedFrontIsRefused`.

# A signing key with a used serial revoked nothing

**Found by** an independent test of the operator's tools.

**Symptom.** After a restore, a second `delegate --serial 2` was published, and the first key of that serial still worked.

**Cause.** Nodes ordered manifests by serial and sequence alone.

**Fix.** A node refuses another key of its serial, and `publish` names the serial to exceed. `--serial` defaults to the Unix time.

**Test.** `TestReplacedKeyAndReusedSerialAreRefused`.

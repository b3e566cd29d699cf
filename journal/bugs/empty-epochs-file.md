# An empty `epochs.toml` restored a revoked broker's secrets

**Found by** an independent test of the operator's tools.

**Symptom.** The next publish exited 0, and the brokers used the revoked broker's key again. A `root.key` without its seed was likewise read
as zeros.

**Cause.** A missing key was read as 0.

**Fix.** The epochs are in the signed manifest. For an earlier manifest the file needs both keys, and must yield the manifest's broker key.
A key file without a seed is refused.

**Test.** `TestTruncatedFilesRestoreNoSecret`.

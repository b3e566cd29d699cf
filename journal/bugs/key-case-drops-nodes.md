# An appended `[[Bridges]]` discarded every `[[bridges]]`

**Found by** an independent test of the operator's tools.

**Symptom.** `publish` revoked all listed bridges.

**Cause.** The decoder matches keys in any case, and the later table replaced the earlier.

**Fix.** Keys of one table that differ only in case are refused in every TOML file. The keys of settings are folded before their layers are
merged.

**Test.** `TestKeysThatDifferOnlyInCaseAreRefused`.

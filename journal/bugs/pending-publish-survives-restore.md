# A refused copy's unfinished publish survived a restore

**Found by** an independent test of the operator's tools.

**Symptom.** The newest `operator/` was copied over an old one that had an unfinished publish. The next publish, of unedited files, exited 0
and revoked two healthy bridges.

**Cause.** `pending.toml` counted whenever its version was above that of `manifest.bin`, also if it descended from another manifest.

**Fix.** It records the digest of the confirmed manifest, and is ignored beside any other. If a node has the ignored manifest, `publish`
refuses as for any that the copy did not sign.

**Test.** `TestPendingPublishOfAnotherCopyIsIgnoredAfterARestore`.

# Recovery from a backup hid what a newer copy had changed

**Found by** a code review.

**Symptom.** A new signing key on an old `operator/` revoked the nodes added since without saying so, and readmitted those revoked since.

**Cause.** The nodes showed nothing to a key that was not yet in their manifest.

**Fix.** A key that proves a higher serial may fetch the manifest. The plan names the nodes that it revokes, and a readmission needs
`--readmit`.

**Test.** `TestRecoveryNamesWhatANewerCopyRevokedAndAdded`.

# A killed relay could leave its usage in the temporary directory

**Found by** a code review.

**Symptom.** The relay wrote `usage.json` through a file in `TMPDIR`, which a kill left there. Deleting the state directory did not remove it.

**Cause.** renameio prefers `TMPDIR` if it is on the same file system.

**Fix.** The relay uses `atomicfile.Write`, as the client does.

**Test.** `TestUsageSaveCreatesNoFileInTheTemporaryDirectory`.

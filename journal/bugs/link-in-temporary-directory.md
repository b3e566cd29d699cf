# A killed client left its link in TMPDIR

**Found by** an independent test of privacy.

**Symptom.** 73 of 80 kills during a save left a copy outside the state directory.

**Cause.** renameio prefers TMPDIR for its temporary file.

**Fix.** The client's files are written with `atomicfile.Write`, whose temporary file is beside the target.

**Test.** `TestSaveCreatesNoFileInTheTemporaryDirectory`.

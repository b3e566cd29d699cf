# A fresh link stopped a client whose state directory was read-only

**Found by** an independent test of privacy.

**Symptom.** The client exited with the error of the save, although it ran with the saved link.

**Cause.** `state.Open` alone treated a failed save as fatal.

**Fix.** The link is used from memory, with a warning, and the save is retried.

**Test.** `TestFailedSaveIsReportedAndRetried`.

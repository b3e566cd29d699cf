# The extension did not save a new directory

**Found by** an independent tester of volunteer relays.

**Symptom.** The operator replaced the only front while the extension waited. After a restart of the browser it had the old directory and reached no front (3 of 3).

**Cause.** The directory left the sandboxed frame only with a status, and a new directory caused none.

**Fix.** Saving a directory publishes the status.

**Test.** `TestWaitingExtensionSavesANewDirectory`.

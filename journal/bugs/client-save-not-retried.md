# A link or directory whose save failed was never saved

**Found by** independent tests of the proxy and of privacy.

**Symptom.** After a full disk, a second paste was refused as no newer, and a restart lost the new fronts. Nothing was logged for a directory.

**Cause.** The state was adopted in memory and written once. A later repair retried a directory only when another one arrived.

**Fix.** `State` keeps what is unsaved. `RetrySaves` warns, and repeats the save every 5 s and at the stop. A second paste repeats it too.

**Test.** `TestFailedSaveIsReportedAndRetried`, `TestUnsavedLinkIsSavedWhenItIsPastedAgain`.

# Ctrl+N in the protected Chromium recorded history

**Found by** an independent test of privacy.

**Symptom.** Seven files named a site that was visited in the second window.

**Cause.** `--incognito` applies to the first window only.

**Fix.** The preference `incognito.mode_availability` forces private windows, and adding a profile is off. Deleting history at exit was rejected: a crash or a power loss leaves it.

**Cost.** Ctrl+N does nothing, and Chromium disables its Settings and History pages, so no new site permission can be stored. Bookmarks work.
History that an earlier release recorded stays until the profile is deleted.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow`, `TestChromiumProfileIsForcedPrivateAndKeepsItsPreferences`.

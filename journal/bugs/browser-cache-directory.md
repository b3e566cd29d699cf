# Chromium's cache outlived the state directory

**Found by** an independent test of privacy.

**Symptom.** Files stayed in `~/.cache/pathfrost`.

**Cause.** Chromium maps a profile below `XDG_CONFIG_HOME` to the same path below `XDG_CACHE_HOME`.

**Fix.** `XDG_CACHE_HOME` and `--disk-cache-dir` point into the profile.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow`.

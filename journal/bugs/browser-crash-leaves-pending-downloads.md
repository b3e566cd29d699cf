# A browser's crash left pending downloads on the disk

**Found by** an independent test of the protected browser, and for Chromium by a check of the fix for unasked downloads.

**Symptom.** A page started a download, and the browser crashed or was killed before the user had answered its prompt. The content stayed:
Firefox's in `$TMPDIR/mozilla_*`, with WebP, AVIF and some PDF attachments, for which it has no prompt; Chromium's in `~/Downloads/.org.chromium.*`,
or in `$TMPDIR` if that directory was missing.

**Cause.** Both browsers write a download to disk while they ask, also in a private window.

**Fix.** Downloads start in `tmp` in the profile. Both browsers get that as their download directory.
Pathfrost deletes them before it starts a browser and when that exits. A client also does so at its start,
every 2 s and at its exit, because a browser can outlive its parent or be killed with it. It first lists the files and then queries the browser's own
file locks, so it deletes nothing of a running or starting browser. Chromium's temporary files
differ from files that the user saved in `tmp` by name, Firefox's by [a record](browser-cleanup-deletes-saved-copy.md) and their mode. [Firefox's settings cannot change the directory](browser-settings-move-downloads.md).

**Rejected or failed.**

- `TMPDIR` for Chromium: it aborts if the path of its socket gets too long.
- `TMPDIR` for Firefox: [programs that it started lost their temporary files](browser-cleanup-corrupts-open-document.md).
- Chromium's `SingletonLock` holds a process ID, which can be reused. A lock that the browser inherits would pass on to the programs that it starts.
- The download directory alone: without `~/Downloads`, Chromium's dialog proposed `tmp`. It now gets a directory that exists.
- One rule by mode for both browsers deleted the images of a page that Chromium had saved, whose directory is private.

**Cost.** A client reads a few directories every 2 s. Firefox shows a file dialog after its prompt. Windows, macOS and snaps are untested.

**Limit.** With umask 077 and on Windows, an attachment that Firefox had renamed and not yet made read-only stays after a crash; that took 43 and 182 ms in a trace. The file has the name, mode and history
of one that the user saved in `tmp`, so no rule can delete one and keep the other. A wider umask for Firefox would expose saved files.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow` (tag `lab`) checks both browsers while they run, after a second `pathfrost browser` and after a crash.
Also `TestStartAndWaitDeleteOnlyUnsavedDownloads`, `TestCleanupDeletesDownloadsOnlyAfterTheBrowserHasExited` and `TestBrowserThatOutlivesTheClientUsesNoOtherProgram`.

# The cleanup of unsaved downloads deleted a saved copy

**Found by** an independent test of the [cleanup](browser-crash-leaves-pending-downloads.md), which introduced it.

**Symptom.** The user opened a download with GNOME's image viewer, saved a copy in the proposed directory and quit Firefox. The copy was gone.

**Cause.** The viewer proposes the download's directory, the profile's `tmp`. Its copy has the download's mode 0400, or 0600 after an edit.
The cleanup recognizes Firefox's unsaved downloads by those modes.

**Fix.** The cleanup deletes only what it saw Firefox make. The client and the command that starts the browser watch `tmp`, and record a file when a `.part` file with Firefox's random
name is renamed to it, or when it appears empty right after such a file. Firefox's prompt also no longer offers "Open with".

A record is a hash of name, size and modification time, not an inode number. ext4 gives a deleted download's inode to the next file, and a download that the user edits in place keeps its inode.
The mode is still needed, since a file that the user saves in `tmp` through Firefox is renamed from a `.part` file too. KDE copies through `NAME.part`, so a rename that only drops that suffix does not count.

The rename is taken from the kernel's paired events. In a trace of Firefox 153, a `.part` file lived for 230 to 390 ms on loaded cores, which polling would miss. macOS pairs no events, so the inode is compared there; that was tested only with synthetic events.

Three rules on the file alone came first, and each left a case: its birth time, its age against `sessionCheckpoints.json`, and a marker for the first cleanup after a crash. A copy can have the mode and times of a download.

**Rejected or failed.**

- The birth time alone: it kept the test's copy, but not one that was rotated first.
- Deleting only `.part` files, or only after a crash: Firefox leaves opened attachments even at a clean exit.
- Keeping every private file after a clean exit: Firefox may rename a download while it exits.
- Keeping every writable file: a download that Firefox had renamed and not yet made read-only would stay after a crash.
- A prompt for every download, so that only `.part` files need deleting. In Firefox 153, a page with eight PDF, WebP and AVIF downloads left six renamed files in `tmp`.
  An empty `browser.download.viewableInternally.enabledTypes` left three. With `force_save_internally_handled_attachments` too, it left one: a PDF sent inline as `application/octet-stream`.
  Setting the PDF handler to "always ask" left none, but then PDFs that Firefox had shown in the tab got a prompt too. Users would have to save them,
  and saved images would no longer be opened by Firefox itself. That risks more than this bug does.

**Cost.** A file for another program must be saved first, and so stays on the disk. A download that finishes while no Pathfrost process watches stays, but a browser without a client has no network.

**Incomplete downloads.** These were first deleted by name and mode alone, so a user's private `vacation.mp4.part` was lost. They now need a record too.
`strace` of Firefox 153 shows that it creates and deletes an empty `NAME` in `tmp` just before each `NAME.part`, in 3 of 3 downloads. The watcher records only a `.part` file that follows this pair, or is renamed from a recorded one.
Asking which process has the file open was rejected: Firefox closed a small download after 11 ms, and left it in `tmp`.
macOS reports no file that lives so briefly. There every such name that appears under a watcher is recorded, since leaving each unaccepted download on the disk would be worse.
If a later Firefox drops the empty file, its downloads stay, and `TestCrashedBrowserLeavesNoTraceOfAnyWindow` fails.

**Test.** `TestOnlyFirefoxsIncompleteDownloadsAreDeleted`, `TestSavedCopyWithOnlyTheModeOfADownloadIsKept`, `TestDownloadIsDeletedUnlessItHasTheModeOfASavedFile`, `TestClientRecordsTheDownloadsOfABrowserThatOutlivesItsParent`, and
`TestCrashedBrowserLeavesNoTraceOfAnyWindow` with Debian's Firefox.

# The cleanup of unsaved downloads deleted a saved copy

**Found by** an independent tester of the [cleanup](browser-crash-leaves-pending-downloads.md), which introduced it.

**Symptom.** The user opened a download with GNOME's image viewer, saved a copy in the proposed directory and quit Firefox. The copy was gone.

**Cause.** The viewer proposes the download's directory, the profile's `tmp`. Its copy has the download's mode 0400, or 0600 after an edit.
The cleanup recognizes Firefox's unsaved downloads by those modes.

**Fix.** Firefox's prompt no longer offers "Open with", so the user first saves the file outside the profile, as in Chromium.
On Linux the cleanup also keeps a file whose birth time is after its modification time, as is a copy with its source's metadata. Firefox creates no such file.

An edited copy has mode 0600, which a download has only for an instant. So the cleanup keeps a private, writable file if Firefox wrote `sessionCheckpoints.json`
over 2 s later, as it does at a clean exit. Debian's Firefox was quit five times while a page downloaded several images a second: each time a file saved with mode 0600 stayed, and none of the 45 or more downloads.

That rule was incomplete, as an independent tester of the client showed: the kept copy was deleted when the user saved it again after the exit, because it was then newer than the checkpoint.
The cleanup now also keeps a private file that is over 2 s newer than a checkpoint whose content shows a clean exit. A crash leaves no time, so the first complete cleanup after each run
gives the file `cleanup-marker` the checkpoint's time, and later ones keep every private file until Firefox runs again. With Debian's Firefox and GNOME's image viewer,
a copy that was saved after a clean exit or after SIGKILL stayed.

**Rejected or failed.**

- The birth time alone: it kept the tester's copy, but not one that was rotated first.
- Deleting only `.part` files, or only after a crash: Firefox leaves opened attachments even at a clean exit.
- Keeping every private file after a clean exit: Firefox may rename a download while it exits.
- Keeping every writable file: a download that Firefox had renamed and not yet made read-only would stay after a crash.
- A prompt for every download, so that only `.part` files need deleting. In Firefox 153, a page with eight PDF, WebP and AVIF downloads left six renamed files in `tmp`.
  An empty `browser.download.viewableInternally.enabledTypes` left three. With `force_save_internally_handled_attachments` too, it left one: a PDF sent inline as `application/octet-stream`.
  Setting the PDF handler to "always ask" left none, but then PDFs that Firefox had shown in the tab got a prompt too. Users would have to save them,
  and saved images would no longer be opened by Firefox itself. That risks more than this bug does.

**Open.** Another program can still get a file in `tmp`: an attachment without a prompt (WebP, AVIF, some PDFs) through the downloads panel, or a type that
Firefox's settings assign to that program. A read-only copy in `tmp` is then deleted if it has a new modification time, or without Linux's birth times.
So is a private one that is saved within 2 s of a clean exit, or between the start of a Firefox that crashes or is killed and the next cleanup. An empty file, or one named `*.part`, is always deleted. `TestSavedCopyWithOnlyTheModeOfADownloadIsKept` is expected to fail.
Such a copy has the mode and times of a download, so no rule on the file alone tells them apart. One partial fix is untried: on Linux, record with inotify which files were not renamed from a `.part` file.
It would miss what is saved while no Pathfrost process runs.

**Cost.** A file for another program must be saved first, and so stays on the disk. An opened download stays if the clock is set back past its start while it arrives,
or if Firefox runs on for 2 s, and exits cleanly, without having made it read-only.

**Test.** `TestSavedCopyWithTheModeAndTimeOfADownloadIsKept`, `TestPrivateCopySavedBeforeACleanExitIsKept`, `TestPrivateCopySavedAfterFirefoxHasEndedIsKept`. `TestFirefoxProfileForbidsOpenWith` checks only the preference; the prompt was tried on Debian's Firefox.

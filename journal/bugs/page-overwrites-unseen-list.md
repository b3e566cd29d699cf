# The page overwrote a list of direct routes that it had not seen

**Found by** independent testers of the pages and of leaks.

**Symptom.** One tab removed `.ir` and saved. A second tab then saved its older text: both said "saved", the first tab's entry was lost, and `.ir` bypassed the tunnel again. A tab could say "Entries in use: 0" beside 8 live ones.
After a save on a full disk (3 of 3 runs), or an edit of the file, a reloaded page showed the file with no warning while another list was in use.

**Cause.** The page loaded the list once, from the file, and a save named no version. The program kept no text of the list in use.

**Fix.** `ListFile` keeps that text, its save error and a revision. The status carries the revision, so every tab follows. A save names the revision that it replaces. A stale one is refused, and the page shows the latest list beside the user's text; the next save replaces it.
A load or save by the page first applies a file that an editor has changed. Showing only the list in memory was rejected: the page could then never show that edit, and would overwrite it. Merging the texts would guess which removal was meant.

**Cost.** An edit of the file applies when the page loads, and not only at the next start. A file that cannot be read is not overwritten, so such a list applies until the client stops.

**Test.** `TestSaveNeverReplacesAnUnseenList`, and `TestStatusPageNeverOverwritesAnUnseenList` in Chromium.

# Quitting the protected Firefox made LibreOffice drop a document's pictures

**Found by** an independent test of the [cleanup of unsaved downloads](browser-crash-leaves-pending-downloads.md), which introduced it. No release had it.

**Symptom.** The user opened a download with LibreOffice, saved it in the home directory, quit Firefox and saved again. The file lost its picture, with no error.

**Cause.** Firefox got the profile's `tmp` as `TMPDIR`, and LibreOffice inherited it. The cleanup deleted every private directory there, also that of the running LibreOffice.

**Fix.** Pathfrost sets no `TMPDIR`. Firefox gets `tmp` as its download directory on every system. The cleanup deletes only regular files.

**Cost.** Firefox shows a file dialog after its prompt, and its Settings page [could then move unsaved downloads](browser-settings-move-downloads.md) out of the profile.
Its other temporary files, such as a dragged image, are in the system's temporary directory again.

**Test.** `TestProgramThatFirefoxStartsKeepsItsTemporaryFiles`, and the private directory in `TestStartAndWaitDeleteOnlyUnsavedDownloads`.

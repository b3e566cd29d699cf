# A killed command could leave the operator's keys in TMPDIR

**Found by** an independent test of privacy, which showed it for the client's link.

**Symptom.** A kill between the write and the rename of a key file left a copy in `$TMPDIR`.

**Cause.** renameio creates its temporary file in `os.TempDir()` whenever a rename from there works.

**Fix.** `atomicfile.Write` creates it beside the target, and also syncs the directory.

**Test.** `TestWriteUsesOnlyTheDirectoryOfItsFile`.

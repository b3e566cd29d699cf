# Root with only `CAP_CHOWN` could not read the state that it had saved

**Found by** an independent test.

**Symptom.** The state directory belonged to a user, and root had access through its group. After the first run, the client exited with "permission denied" for `link.txt`.

**Cause.** Root gives each new state file and directory to the owner of its parent. They are private, so without `CAP_DAC_OVERRIDE` it lost access to them.

**Fix.** After the change of owner, root asks the kernel whether it still has access, and otherwise restores the owner.

**Cost.** The directory's owner cannot read what such a process saves, and gets an error that names the file. A file that already has the wrong owner needs `chown` once.

**Test.** `TestRootWithOnlyCapChownReadsWhatItSaves` (tag `lab`).

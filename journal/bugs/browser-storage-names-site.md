# The protected Firefox wrote visited domains to disk

**Found by** an independent test of the client's program.

**Symptom.** After a page had opened an IndexedDB database, `storage/private/*/.metadata-v2` in the profile held its domain. The file
stayed after a crash, a logout or a closed terminal, until the next start.

**Cause.** Private windows keep IndexedDB, the Cache API and service workers on disk, with the origin in clear text beside the encrypted data.

**Fix.** The profile turns those three off in private windows. The test first passed without the fix: it searched for `www.` and the
domain, and the file holds only the registrable domain.

**Cost.** Sites that need IndexedDB, such as some web messengers, fail in the protected Firefox. Chromium keeps it in memory.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow` (tag `lab`), whose page now uses each kind of storage.

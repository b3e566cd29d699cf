# An older link replaced the newest one

**Found by** independent tests of the library and of privacy.

**Symptom.** Concurrent calls of `SetLink`, or two clients with one state directory, left the older link or directory on disk.

**Cause.** Each compared with its own memory, and wrote without a lock.

**Fix.** Each change compares with the files, under `links.lock`.

**Test.** `TestOlderLinkOrDirectoryOfAnotherClientReplacesNothing`, `TestConcurrentLinksLeaveTheNewest`.

# The page took a saved byte order mark for a change of the list

**Found by** an independent tester of [the list's revisions](page-overwrites-unseen-list.md).

**Symptom.** After a list had been pasted with its byte order mark, the next save from the same tab was refused as "changed elsewhere".

**Cause.** The client remembered the written text with the mark, and compared it with the file's text without it.

**Fix.** It remembers the text as it will be read.

**Test.** `TestSavedByteOrderMarkIsNoChangeOfTheFile`.

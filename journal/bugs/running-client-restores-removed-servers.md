# A running client wrote a removed operator's servers again

**Found by** a code review.

**Symptom.** After `links --remove`, a running client put that operator's names back into `addresses.txt`, `last-front` or `stun-servers.txt`.
That included a client of another operator, which had read the files at its start.

**Cause.** Each file was written from memory, without a look at the saved links.

**Fix.** These writes take the lock of the links, and are skipped once the client's operator has no saved link. The resolver adds only the
addresses that it has learned to the file as it is now, and only STUN servers of the current directory are saved.

**Test.** `TestRunningClientSavesNoServerOfARemovedOperator`, `TestHintsAreSavedOnlyWhileTheOperatorHasALink`, `TestSaveRestoresNoNameThatWasRemovedFromTheFile`.

# A failed save of the working front or address was not repeated

**Found by** a code review.

**Symptom.** After a full disk had room again, `last-front`, `addresses.txt` and `stun-servers.txt` stayed old. The next start could then lack its way past a poisoned DNS.

**Cause.** They were written only when their value in memory changed.

**Fix.** `statefile.Saver` keeps its last write if that failed, and the next reply of the same server repeats it.

**Test.** `TestFailedSaveOfAnAddressIsRepeated`, `TestFailedSaveOfTheLastFrontIsRepeated`.

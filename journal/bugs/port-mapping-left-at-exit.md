# A port mapping outlived the relay, or delayed its exit

**Found by** a code review.

**Symptom.** After one failed renewal the relay did not remove its mapping at exit. A full drain and a slow UPnP removal took up to 8 s, not 5 s.

**Cause.** A failed renewal discarded the lease, and the removal had its own timeout after the drain.

**Fix.** The last granted mapping is removed unless it has expired. The removal has 1 s, and a relay that maps ports drains for 4 s.

**Test.** `TestMappingIsDeletedPromptlyAfterAFailedRenewal`. No test covers the shorter drain.

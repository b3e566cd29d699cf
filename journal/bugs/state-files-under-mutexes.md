# A stalled disk stopped the replacement of relays

**Found by** a code review.

**Symptom.** The directory, the last working front, its addresses and the preferred STUN servers were written, and mostly synced, under mutexes that
every offer needs. A disk that stalled for a minute would have broken every stream at the next relay change.

**Cause.** Each writer used the mutex of its state to order its writes.

**Fix.** `statefile.Saver` orders the writes of one file on a goroutine. A caller waits at most 1 s, and not at all while an earlier write is pending;
the last state is written when the disk returns.

**Test.** `TestStalledStateFileDelaysOneGathering`, `TestStalledWriteDelaysOneCallerAndTheLastWriteFollowsIt`.

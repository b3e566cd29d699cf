# A stalled disk blocked all offers from the first of a day

**Found by** an independent tester of the clients, who delayed `fsync`.

**Symptom.** Without the standby, a chat that was open at midnight UTC was reset 64 s after its relays left, beside two free relays.

**Cause.** Each offer asked whether it was the day's first, under a mutex that the first held while it synced `last-day`: [an earlier mistake](state-files-under-mutexes.md) again.

**Fix.** The write goes through `statefile.Saver`, outside the mutex. One offer a day waits at most 1 s.

**Test.** `TestStalledDiskDelaysOnlyTheFirstUseOfADay`.

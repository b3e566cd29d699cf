# `Close` returned before the state was saved

**Found by** CI, as a leaked goroutine in package `client`.

**Symptom.** A client or relay that stopped during a slow write returned at once. If its process then exited, the newest directory was lost.

**Cause.** The last attempt of `RetrySaves` only queued its write behind the one in progress, and nothing waited for the three files of hints. The
goroutines in CI were relays' that [shared a directory](test-relays-share-state.md), which made their writes slow.

**Fix.** `Saver.Flush` waits for the pending writes. A client and a native relay call it for each of their files when they stop.

**Cost.** A stalled disk delays the stop by up to 10 s for each file that is being written.

**Test.** `TestRetrySavesReturnsAfterAPendingWrite` (fails without the fix), `TestFlushWaitsForPendingWritesUntilItsTimeout`.

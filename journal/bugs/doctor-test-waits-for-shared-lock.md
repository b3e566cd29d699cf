# The doctor's test found no relay

**Found by** CI.

**Symptom.** `TestReportNamesFailedStageAndNoAddress` failed in both of its runs in a full CI, and passed alone.

**Cause.** Its relay [shared a state directory](test-relays-share-state.md) with those of every other test. A relay saves its link before it starts, and
waited for the directory's lock for longer than the doctor's four attempts take. Changes to the broker and the relay were suspected wrongly.

**Fix.** Each test relay has its own directory. While another process held the default directory's lock, the test failed 3 runs of 3 before that
change and none of 3 after it. Without the lock, all 3 runs passed before it too. With the change, 20 runs side by side passed on a loaded host.

**Test.** The same.

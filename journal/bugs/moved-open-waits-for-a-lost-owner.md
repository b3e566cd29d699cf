# Open: a connection that has moved once can wait a minute for a lost bridge

**Found by** independent testers of the core and of the connectors.

**Symptom.** Bridge A pauses, so a pending open moves to B. A resumes, and B freezes while its dial is pending. The open waited 64 to 71 s (4 of 4 runs), and a new connection took 3 s. The promise is 10 s.

**Cause.** To prevent [a third dial](moved-open-dials-twice.md), an open never returns to a session that may have dialed it. It waits until B's session breaks.

**Not tried.** Keeping the first open alive beside the second, or moving it to a third session.

**Test.** `TestMovedOpenLeavesASecondOwnerThatIsLost` is expected to fail.

## One open of 13.6 s

In one run of the promise check, one open of 2,478 took 13.6 s after a bridge's loss. Two repeats did not show it. Its cause is not known, so it has no test.

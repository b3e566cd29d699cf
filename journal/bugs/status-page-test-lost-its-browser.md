# A test of the status page lost its browser

**Found by** repeating `test/deployment` under load.

**Symptom.** `TestStatusPageFollowsAFrozenAndRestartedProgram` failed once: the page never appeared, and the debugging connection had a broken pipe. The client still ran.

**Cause.** Not found. Chromium had probably exited. The same start passed 1,200 of 1,200 runs, 14 at once on 5 or 12 cores, and the kernel logged no crash.

**Fix.** None. The test now reports the wait's error before it asks the page for its text, which had hidden that error.

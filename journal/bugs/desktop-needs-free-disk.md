# `pathfrost` did not start on a full disk

**Found by** an independent test of the client's program.

**Symptom.** With a saved, working link and no free space, the program exited with "start the status page". After a double click its window closed at once.

**Cause.** A failed write of the file that opens the page was fatal.

**Fix.** The proxy and the page run, a terminal shows the page's address, and the write is reported and retried. The browser is not opened without that file,
because other users could read the page's secret in its command line. The record for `pathfrost browser` [is retried too](instance-record-not-retried.md).

The test's script waits for that file, so it cannot show the fix. On a full `tmpfs` the program listened on both ports, and wrote the file once space was free.

**Test.** `TestDesktopRunsWhileItsLaunchFileCannotBeSaved`.

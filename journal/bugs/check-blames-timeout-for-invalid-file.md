# `check` blamed a front's timeout for a file that the front could not load

**Found by** an independent test of the [check of such files](check-passes-invalid-files.md), which introduced it before a release.

**Symptom.** With a truncated certificate file, the row `long poll` said "the front's timeout must be longer". For a front whose `relay_url` is another host, the error did not name that host.

**Cause.** Every request failed on the header `X-Invalid-File`, and `checkLongPoll` takes a late failure for a timeout.

**Fix.** Only the route checks fail on the header, and their error names the URL.

**Cost.** None.

**Test.** `TestInvalidFileOfAFrontFailsItsRouteAndNotItsLongPoll`.

# A native relay forgot its daily count

**Found by** an independent test of relays, and a code review.

**Symptom.** After a full disk, SIGHUP or SIGKILL, a relay with a limit of 20 MB relayed 40 MB in one day. A date that went back zeroed the count too.

**Cause.** A failed write was recorded as saved, the count was saved only every 15 s, and SIGHUP ended the process at once.

**Fix.** The relay saves at each change of status and each hundredth of the limit, and repeats a failed save. SIGHUP drains it. Only a later date starts a new count.

**Test.** `TestFailedSaveIsRepeated`, `TestRelayStopsGracefullyWhenItsTerminalCloses`, `TestDailyCountIsSavedAtAChangeOfStatus`, `TestEachHundredthOfTheDailyLimitIsReported`, `TestDailyCountStaysWhenTheDateGoesBack`.

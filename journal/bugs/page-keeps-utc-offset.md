# A page's day kept the UTC offset with which it loaded

**Found by** an independent test of the volunteer page.

**Symptom.** After a change of the offset, the page showed "Daily data limit reached" beside "Relayed today: 0 MB".

**Cause.** Go's WebAssembly runtime reads the offset once.

**Fix.** The core reads it every 10 s.

**Test.** `TestDailyLimitFollowsTheTimeZone`.

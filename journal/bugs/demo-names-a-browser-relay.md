# The demo called the standby a browser relay

**Found by** an independent tester of daily use.

**Symptom.** With no browser, `make demo` printed "session runs over a browser relay" at the start and in each later list of relays, also in place of "session has no relay" (2 of 2 runs).

**Cause.** The standby's `path_attached` has no match, so the console took it for an unknown relay, which never ended.

**Fix.** The console reads `is_standby`, and lists only relays.

**Test.** `TestConsoleTakesTheStandbyForNoRelay`.

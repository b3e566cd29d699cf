# A crash of the protected browser went around the proxy

**Found by** an independent test of privacy.

**Symptom.** After SIGSEGV, Firefox's crash reporter looked up and connected to Mozilla's telemetry host directly. Both browsers left a dump that named the visited site,
outside the state directory.

**Cause.** The reporters are separate programs, which use neither the profile nor its proxy.

**Fix.** Firefox gets `MOZ_CRASHREPORTER_DISABLE`. Chromium's Crashpad gets a database in the profile in which it cannot create a dump. The limit for core files is 0,
since the system would otherwise store one. Firefox's ping sender and its Windows updaters are separate programs too, and are off; those were not seen to leak.

**Cost.** No crash reports and no telemetry.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow`, `TestFirefoxHasNoCrashReporterAndKeepsItsProfile`.

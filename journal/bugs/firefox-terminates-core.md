# Firefox's address bar crashed or deadlocked the core

**Found by** an independent test of the volunteer page.

**Symptom.** In 6 of 22 trials, entering an address either reloaded the page, which cancelled the navigation, or left a relay that took clients and forwarded nothing.

**Cause.** Firefox terminates the running script at such a navigation. The next event then entered a Go runtime that was in the middle of a goroutine.

**Fix.** Every entry sets a flag, and an entry that finds it set counts as a crash. The page closes the connections from its own list, and starts a new core without a reload.

**Test.** `TestTerminatedCoreIsReplacedWithoutAReload`.

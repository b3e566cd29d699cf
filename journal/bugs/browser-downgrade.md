# An older Firefox opened the page without the proxy

**Found by** an independent test of privacy.

**Symptom.** After a change to an older Firefox, its dialog offered a new profile, which requested the page from the user's own address.

**Cause.** The proxy was set only in the profile's `user.js`.

**Fix.** `--allow-downgrade` keeps the profile. The Profiles menu and the offers to refresh are off, and the browser's environment names the proxy for the programs that it starts.

**Test.** `TestFirefoxHasNoCrashReporterAndKeepsItsProfile`.

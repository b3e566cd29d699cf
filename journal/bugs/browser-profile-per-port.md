# The protected browser lost its bookmarks while port 1080 was taken

**Found by** an independent test of privacy.

**Symptom.** Each start made a new profile.

**Cause.** The profile was named after the proxy's port, which was then random.

**Fix.** The browser's port and profile follow the configured port. The proxy tries 21080 before a random port, so other applications' settings last too.

**Test.** `TestBrowserKeepsItsProfileWhileTheConfiguredPortIsTaken`.

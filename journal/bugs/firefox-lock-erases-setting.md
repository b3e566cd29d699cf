# The lock on the download directory erased an ordinary Firefox's setting

**Found by** an independent test of [that lock](browser-settings-move-downloads.md).

**Symptom.** A Firefox that was started from the protected one's `about:profiles` lost its chosen download directory for good.

**Cause.** It inherits the variable that sets the default, and Firefox drops a user's value that equals the default.

**Fix.** The default is also `sticky`, which keeps such a value.

**Test.** `TestFirefoxDownloadLockIsSticky` checks only the variable. The effect was tried on Debian's Firefox.

# Firefox's settings could move unsaved downloads out of the profile

**Found by** a check of the [cleanup of unsaved downloads](browser-crash-leaves-pending-downloads.md).

**Symptom.** After the user chose a download directory in the protected Firefox's settings, a page could put files there without a click, and they stayed.

**Cause.** Downloads start in that directory, and `user.js` cannot lock a preference.

**Fix.** The variable `MOZ_DEFAULT_PREFS` locks `browser.download.folderList`. In Debian's Firefox 153, the Settings page's directory field and its button are disabled with it, and enabled without.
Other versions and systems are untested. `about:config` can still change the directory, as it can the proxy.

**Rejected.**

- Locking `browser.download.dir` too: an ordinary Firefox that the protected one starts inherits the variable, and would download into the protected profile.
- A policy or AutoConfig file: it belongs to the installation, and applies to every profile.

**Cost.** Until it exits, a Firefox that inherits the variable has that field disabled too.

**Test.** `TestUnsavedDownloadStaysInTheProfileAfterASettingsChange` (tag `lab`). It used to write the directory into `user.js`. It now sets it in the running Firefox, on the same condition as the Settings page.

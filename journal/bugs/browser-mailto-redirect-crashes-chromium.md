# Any page could crash the protected Chromium

**Found by** an independent test of the fix for `mailto:` links.

**Symptom.** A frame whose URL was redirected to a `mailto:` URL ended the browser's process with SIGTRAP, without a click. Every window was lost.

**Cause.** That fix put `mailto:*` in the preference `policy.url_blocklist`. Chromium crashes when it blocks such a redirect, presumably on an
internal assertion. The test had only navigated the top frame, and did not check that the browser was still running.

**Fix.** The profile registers a web handler for `mailto:` on the host `mailto.invalid`, which Chromium prefers to a program. The address is in
the URL's fragment, so it is never sent. Each start deletes the blocklist from an existing profile, because Chromium still crashes with both.

**Cost.** A `mailto:` link leads to an error page.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow` (tag `lab`) loads such a frame and requires a running browser.
`TestExistingChromiumProfileLosesItsURLBlocklist` covers the existing profile.

# A page could start a program outside the proxy

**Found by** an independent test of the client's program.

**Symptom.** A page in the protected browser navigated to a `mailto:` URL. Without a click or a prompt, the mail program started with the
page's text. Where there was none, Chromium started the user's ordinary browser, which sent DNS queries directly.

**Cause.** Both browsers exempt `mailto:` from their prompt for external programs.

**Fix.** Chromium's profile has a web handler for `mailto:` that leads nowhere (a blocklist came first, and [crashed it](browser-mailto-redirect-crashes-chromium.md)). Firefox's profile passes no scheme to another program. Chromium still asks before it does so for another scheme.

**Cost.** `mailto:` links do not work; copy the address.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow` (tag `lab`) registers a mock mail program.

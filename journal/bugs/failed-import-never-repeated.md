# One failed request for a script stopped the page

**Found by** an independent test of the volunteer page.

**Symptom.** After one 503 for `wasm_exec.js` or `timers.js`, Firefox showed "It will try again shortly" until a reload. A language failed in the same way.

**Cause.** Firefox keeps a failed import in the document's module map.

**Fix.** Each retry has a new URL, and `timers.js` loads with the page.

**Test.** `TestFailedImportsAreRepeated`.

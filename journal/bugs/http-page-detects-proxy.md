# A page could detect the proxy with a long URL

**Found by** an independent test of the clients.

**Symptom.** A `fetch` of the proxy's port with a URL of 70 kB resolved, where a closed port fails.

**Cause.** Status 431 was sent before the check for a page's request.

**Fix.** A head that cannot be parsed gets a reset if its target is a path.

**Test.** `TestWebPageGetsNoResponseToAnOversizedHead`.

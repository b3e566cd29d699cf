# `check` passed a proxy that broke `HEAD /v1/carrier`

**Found by** a code review.

**Symptom.** Pages reconnect late behind such a proxy, but no row of `check` failed for that.

**Cause.** It opened only a WebSocket.

**Fix.** It also sends that request to the URL for pages, and requires status 200 and the CORS header.

**Cost.** One request for each bridge.

**Test.** `TestCheckFailsOnAProxyThatBreaksHEADRequestsToABridge`.

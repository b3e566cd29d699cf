# A Firefox relay redialed a refusing bridge once a minute

**Found by** an independent test of the volunteer page.

**Symptom.** The page returned 63 s after the end of a long outage, and an outage of 50 s reset a chat.

**Cause.** Firefox delays a WebSocket by a factor of 1.5 for each failed one, up to 60 s. The relay's checks were WebSockets.

**Fix.** For 70 s after a failed WebSocket, a dial first sends `HEAD /v1/carrier`, which the bridge answers with a CORS header. A `no-cors`
fetch was rejected: it must follow redirects, and takes a proxy's error page for a working bridge.

**Cost.** The first dial after a failure needs one more connection. An older bridge is dialed less often after a failure ([page-avoids-older-bridge.md](page-avoids-older-bridge.md)).

**Test.** `TestRefusingBridgeGetsNoMoreWebSockets`.

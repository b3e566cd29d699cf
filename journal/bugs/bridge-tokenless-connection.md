# One HTTP request kept a connection without a token open for 300 s

**Found by** an independent test of the bridge.

**Symptom.** After `GET /` with keep-alive, the bridge's public port kept the connection for 300 s, and a silent one for 15 s. The limit is
10 s.

**Cause.** The timeout started only at the WebSocket upgrade.

**Fix.** It starts when the connection is accepted, and covers TLS, the upgrade and the token together.

**Test.** `TestHTTPRequestDoesNotExtendTokenTimeout`.

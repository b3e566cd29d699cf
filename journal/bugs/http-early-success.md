# After an early 2xx, curl dropped its upload

**Found by** an independent test of the clients.

**Symptom.** A server answered 202 before it read the body. `curl -T` of 20 MB exited 0, and the server had at most 3.3 MB.

**Cause.** The fix that keeps one host's bytes from another made every early response the connection's last. curl stops sending when a complete response says so.

**Fix.** A 2xx keeps the connection if the body has begun or a 100 has asked for it. An application then finishes the body, as it must on a direct connection.

**Test.** `TestEarlySuccessKeepsTheConnectionOfAnUpload`.

**Replaced.** [The proxy no longer searches a body](../http-early-responses.md), and the tests named here went with that search.

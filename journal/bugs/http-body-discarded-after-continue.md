# A body that the origin had asked for was discarded

**Found by** an independent tester of the connectors.

**Symptom.** A Node.js server sent 100, redirected with 303 at once, and stored the body. Java's `HttpClient` sent 2 MB and reported 303. The origin got 0 bytes, in 4 of 4 runs.

**Cause.** A body counted as awaited until its first byte, also after a 100, and any status but 2xx refused an awaited body.

**Fix.** A forwarded 100 ends the wait. That alone would leave Node.js and Go to drop the body at the added close, so [302 and 303 now count as accepting an upload](../http-early-responses.md).

**Cost.** Such a redirect arrives only after a body with a `Content-Length`.

**Test.** `TestBodyThatTheOriginAskedForIsForwardedAfterARefusal`, `TestHTTPOutcomeIsThatOfDirectTCPOrAnError`.

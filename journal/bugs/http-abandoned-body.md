# After an early 2xx, an abandoned body disclosed the next request

**Found by** an independent test of [that fix](http-early-success.md).

**Symptom.** An application that omitted the rest of its body and reused the connection sent its request for another host, with its cookie, to the first.

**Cause.** Keeping the connection, which curl needs, left nothing to tell a body from a request.

**Fix.** The rest of such a body is searched for a request. What may begin one is held back, and [a whole head](http-json-upload-cut.md) resets the connection. Resetting at its first words was tried first; a further test showed that it cut a text with `MIT https://`, while curl reported success. If the body's length ends within such a line, further input decides; a list of methods cut `WATCH https://` and missed `PROPFIND`. Counting only buffered input missed the rest of a large read, as the next test showed. Holding the response back until the body ends was rejected: it needs a timeout, after which a slow upload would be lost again.

**Cost.** After an early 2xx, an upload that really contains such a head, as a capture of proxy traffic does, is reset. An application that has already written all of it may not notice. SOCKS5 and `CONNECT` are not affected.

**Test.** `TestRequestAfterAnAbandonedBodyDoesNotReachTheFirstHost`, `TestTextThatResemblesARequestIsForwarded`, `FuzzRequestDetector`.

**Open.** Such a capture has the same bytes as an abandoned body and its next request. Deciding by what follows the head was rejected: early data follows a `CONNECT`, and some libraries send a body without a length. A complete body that ends like the start of a head also has the same bytes as an abandoned one whose next request pauses there. After 1 s the proxy takes it for complete, so the first host gets that start. It also gets a request with over 64 KiB before `Host`, the most that is held back. `TestAnsweredBodyIsToldFromARequestInEveryCase` is expected to fail.
If an abandoned body lacks only one or two bytes, they are taken from the next request, whose host gets a method such as `ET`. Those bytes equal a complete body and an unknown method.

**Replaced.** [The proxy no longer searches a body](../http-early-responses.md), and the tests named here went with that search.

# Plain HTTP hid a cut body, dropped a body and changed fields

**Found by** an independent test of the proxy.

**Symptom.** A cut body ended in a FIN after `Connection: close` or `Transfer-Encoding: identity`. An HTTP/1.0 chunked PUT arrived empty. `Trailer` was removed, `Cache-Control` added, and fields were sorted and recased.

**Cause.** The last response of a connection was copied without its framing. Requests went through `http.ReadRequest`, which normalizes them for a server.

**Fix.** Requests and responses share one parser and one body copier, and the last response's framing is checked too. A request of ambiguous length gets 400. An h2c upgrade keeps `HTTP2-Settings`, and an origin's `Proxy-Authenticate` is removed.

The case "two lengths" of `TestResponseHeadIsNormalized` had a chunked response with no body and expected a clean end, which is this bug. It now has its last chunk, and the cut form is expected to reset.

**Test.** `TestRequestReachesTheOriginAsWritten`, `TestCutBodyOfTheLastResponseEndsInReset`, `TestBodyThatCannotBeForwardedIsAnError`, `FuzzWriteRequest`.

# After an early 2xx in HTTP/1.0, curl dropped its upload

**Found by** an independent test of the clients.

**Symptom.** An origin answered 202 as HTTP/1.0 with `Connection: keep-alive`, and read on. `curl -T` of 20 MB exited 0 after at most 1.2 MB. So it did with an HTTP/1.1 origin if only the request said `Connection: close`.

**Cause.** [The earlier fix](http-early-success.md) left two cases in which the proxy added a `Connection: close` that the origin had not sent.

**Fix.** An HTTP/1.0 response with `keep-alive` and a length keeps the connection. The request's own `close` is not repeated in an early 2xx.

**Cost.** The rest of these uploads is now [searched for a next request](http-abandoned-body.md) too.

**Test.** `TestProxyAddsNoCloseToAnEarlySuccess`.

**Replaced.** [The proxy no longer searches a body](../http-early-responses.md), and the tests named here went with that search.

# A body without a length is dropped at the application's reset

**Found by** an independent test of [the fix for requests at a reset](http-requests-lost-at-a-reset.md), which introduced it.

**Symptom.** An application sent `PUT` with `Expect: 100-continue`, no length and 20,000 bytes, and reset before the final response. The origin got none of them, in 10 of 10 runs.

**Cause.** Only the response shows whether such bytes are a body or the next request. After a reset there is none, and the proxy parsed them as a request.

**Fix.** None. Forwarding bytes whose first word cannot be a method, up to anything that looks like a request, delivered the body. But a second test then got a malformed request
for another host, with its cookie, to the first origin in 33 of 144 cases. That leak is worse, so the change was taken out. Withholding the 64 KiB before any `HTTP/1.` stopped those 33,
but is still a guess. It is a stated limit. A request that needs a new stream [is now dialed](../http-early-responses.md).

**Test.** `TestRequestsPrecedeTheApplicationsReset/malformed_request_after_a_body` guards against the leak.

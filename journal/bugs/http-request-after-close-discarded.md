# After an early 2xx to an upload with `Connection: close`, the next request was discarded

**Found by** an independent test of the fix for [early responses](http-early-success.md), which caused it.

**Symptom.** python-requests reused the connection, and its next request failed with an error: 10 of 10 times.

**Cause.** The proxy no longer added `close` to such a response, but still discarded what followed a request that had asked for it.

**Fix.** That next request gets a new stream.

**Test.** `TestRequestAfterAnEarlySuccessWithoutCloseIsForwarded`.

# A front cancelled offers at the end of a stall of every broker

**Found by** an independent test of [the fix for a front's first offer](front-fails-first-offer.md).

**Symptom.** After three brokers were paused for 1.2 s, 33 of 252 requests that needed a new connection got status 502.

**Cause.** A broker answered the request's dial before its health check. It still counted as stalled, so the request was written and cancelled at once, and an offer is never repeated.

**Fix.** A request that is written to a stalled node gets `stallTimeout` of its own. Then 0 of 180 failed.

**Cost.** Such a request leaves a node that stays stalled 400 ms later.

**Test.** `TestClientRequestStaysOnAStalledNodeThatAnswersItsDial`.

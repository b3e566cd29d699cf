# An optimistic GET was executed from two bridges

**Found by** an independent tester of the connectors.

**Symptom.** With `optimistic_connect`, which the protected browser always uses, the owner's packets were dropped just before a request. One curl `GET /vote?for=1` reached the origin from two bridges, in 3 of 3 runs.

**Cause.** A `GET` or `HEAD` went with its open, and [an unanswered open moves](moved-open-dials-twice.md). HTTP allows that repetition, but real servers act on a `GET`.

**Fix.** Plain HTTP waits for its dial, and the code that sent it earlier is deleted. Keeping such an open from moving was rejected: it would wait a minute for a lost owner.
Only the first record of a TLS handshake still goes with an open. Early data is in later records, which wait, so a repeated hello executes nothing.

**Cost.** One more round trip for the first plain HTTP request to a host, with an optimistic connect only.

**Test.** `TestPlainHTTPRequestNeverGoesWithItsDial`.

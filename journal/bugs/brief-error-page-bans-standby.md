# Three seconds of 403 break a session on the standby

**Found by** a code review, and then by an independent tester who replayed public reports of similar systems, in 0.4.0. It is fixed.

**Symptom.** A client without UDP chatted over the standby, through one front behind nginx. nginx answered 403 or 404 for 3 s. In 5 of 5 runs the chat broke or stalled for 63 s.
A 503 or 429 for the same time cost 3 s.

**Cause.** A 4xx, or a page without the carrier's tag, became `ErrUnavailable`, as if the front had said that it has no standby. The transport then skipped that front for a minute without a request, so the policy's retries never reached the network.

**Fix.** Such a response is `ErrForeignResponse`, a failure like any other: the front comes last, and the policy's backoff decides on the next attempt. An error status also no longer makes the connection suspect, which cost a handshake for about every fifth attempt during a 502.

That alone left a stall of 12.7 s if a second front was blocked, because the attempt waited for that dial. While another front could be asked again, a session without a relay now waits 2 s for a dial, which then goes on by itself.

**Rejected.** A ban that grows with the age of the fault: it would be a second backoff, in the layer that should have none.

**Cost.** A front that answers 404 for good is asked at the policy's backoff (15 s for a new session, a minute beside a relay), and only if no other front takes the carrier.
A session that has lost its relays [sends](refusing-fronts-get-repeated-polls.md) five such fronts 216 standby requests in its last minute, against 68.

**Tests.** `TestBriefErrorPageCostsFewSeconds`, `TestErrorPagePutsAFrontLastAndDoesNotBanIt`.

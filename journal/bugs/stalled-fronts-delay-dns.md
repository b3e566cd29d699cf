# Fronts that stall after TLS delayed signaling over DNS by 35 s

**Found by** an independent tester of signaling.

**Symptom.** A filter cut each connection to a front after 4,000 to 4,600 bytes, so TLS completed and no reply came. After a relay's loss chats stalled for 36 s at a round trip of 130 ms, and 56 to 61 s at 500 to 600 ms (9 of 9 runs).
At 500 ms one of three chats broke, in 2 of 3 runs. With every packet to the fronts dropped, the stall was 6.5 to 12.4 s.

**Cause.** The selector starts its 15 s only when a whole request has failed, which takes the offer's 20 s. By reading, the request that then goes over DNS is often too old, and the broker refuses it as `no_answer`.

**Fix.** The 15 s count from the start of the first request without a reply, also if that was overtaken or cancelled after its reply was due.
That alone was not enough. At a round trip of 500 ms a transfer takes 11 s, the offer expired 7 s after it had begun, and the next offer started over: chats still waited for 35 s.
So fronts whose kernels acknowledge nothing after a handshake now count as blocked at the hedge delay, unless another connection works. They are no better than fronts that drop every packet.

| Three fronts cut after 4,000 bytes, a round trip of 500 ms, one run each | Longest stall |
|---|---|
| Counting from the first request | 43 s |
| **With the kernel's evidence** | 16 s |

**Wrong guess:** that a handshake could stop counting as reaching a front. The first proof after it takes a further round trip, so ordinary launches on slow links would have shown the zone to a resolver.

**What remains.** Other systems than Linux and Android, and fronts that acknowledge and never reply, get only the 15 s. A repetition that is too old still goes over DNS, and costs one transfer.

**Tests.** `TestFrontThatStallsAfterItsHandshakeCountsAsBlockedInTime`, `TestRequestThatWasCancelledAfterItsReplyWasDueCountsAsAFailure`, `TestStalledPrimaryCountsAsBlockedAfterTheHedgeDelay` and `TestFrontsCountAsStalledOnlyIfNoneAcknowledges`.

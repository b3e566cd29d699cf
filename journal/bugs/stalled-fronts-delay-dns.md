# Open: fronts that stall after TLS delay signaling over DNS by 35 s

**Found by** an independent tester of signaling.

**Symptom.** A filter cut each connection to a front after 4,000 to 4,600 bytes, so TLS completed and no reply came. After a relay's loss chats stalled for 36 s at a round trip of 130 ms, and 56 to 61 s at 500 to 600 ms (9 of 9 runs).
At 500 ms one of three chats broke, in 2 of 3 runs. With every packet to the fronts dropped, the stall was 6.5 to 12.4 s.

**Cause.** The selector starts its 15 s only when a whole request has failed, which takes the offer's 20 s. By reading, the request that then goes over DNS is often too old, and the broker refuses it as `no_answer`.

**Not tried.** Count from the start of the first request without a valid reply, overtaken ones included. Start a new offer in place of a repetition that is too old.

**Test.** `TestFrontThatStallsAfterItsHandshakeCountsAsBlockedInTime` is expected to fail.

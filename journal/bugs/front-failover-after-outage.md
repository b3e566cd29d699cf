# After an outage a client waited 18 s for a dead front

**Found by** an independent test of the whole cluster.

**Symptom.** With one of two fronts cut, 10 to 14 of 30 clients needed over 8 s for their first offer after an outage.

**Cause.** A handshake that spanned the end of the outage was recorded as a round trip of up to 6 s, and the next front was dialed after three of those.

**Fix.** The next front is dialed after at most 3 s. The attempt that connects second is withdrawn, so no request is copied.

**Cost.** At round trips above 1 s a new connection also dials a second front.

**Test.** `TestInflatedRoundTripDoesNotDelayTheNextFront`.

# A client could acknowledge packets that it had not received

**Found by** a code review.

**Symptom.** A modified client could hide loss, and so make the bridge send faster than the path carries. The relay's limits and the node's fair share bounded the rate, and only that client's own data was lost.

**Cause.** No packet number was skipped (RFC 9000, section 21.4).

**Fix.** The bridge skips one random number on each path, and ends a session that acknowledges it. Once an acknowledgement has passed that number, it selects the next,
256 to 1,024 packets later. A fixed interval would need a list of numbers, because 8,192 packets can be in flight. Receivers are unchanged, so clients of 0.2.0 work.
A client can still hide losses until the first skipped number.

**Cost.** One more acknowledgement for each skip. In the simulator, the median share of mobile links that a download uses was 0.94-0.95 before and 0.95 after.
Eight of ten fixed links were unchanged; with one seed each, high jitter went from 0.89 to 0.85 and pauses from 0.89 to 0.87.

**Test.** `TestPeerCannotAcknowledgePacketsThatItHasNotReceived`, `TestSkippedNumbersEndNoSessionOfACorrectPeer`.

# A resume over TCP lost its slot to a new session

**Found by** an independent tester of matching and signaling.

**Symptom.** A slot that was freed 5 s after a refusal went to a new session with UDP, in 3 of 4 runs.

**Cause.** Refused requests for TCP backed off to 8 s, since a deployment may have no such relay. Brokers keep a position for the hint and 4 s.

**Fix.** A new or resuming session follows the hint if the refusal has an expected wait, which means that such relays exist. Keeping the position for 8 s at the brokers would have left slots idle for as long.

**Cost.** While the relays with TCP are full, such a client asks as often as one with UDP.

**Test.** `TestQueuedRequestForTCPReturnsAtItsHint`.

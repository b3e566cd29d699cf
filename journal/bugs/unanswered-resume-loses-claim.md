# A new session could take the slot of a resume after a dead or slow relay

**Found by** an independent test, as a suspicion. After all relays of a full pool were killed, a new client was matched 0.45 s after a resume's refusal.

**Cause,** as reproduced on simulated brokers. An assignment takes a client off the waitlist, and only a refusal as `no_relay` put it back. While a resume waited for a
relay that had vanished, and after its refusal as `no_answer`, no slot was kept for it.
A second cause broke 2 of 4 sessions on real processes. A refused client claims no group whose slots it has turned down, and the slots of a poll that was still on its way back counted as such.

**Fix.** A resume that finds no slot for its hedge rejoins the waitlist at its position, and stays after a refusal as `no_answer`. An answer or a withdrawal ends that claim.
Returning slots no longer count as turned down by a resume.

**Cost.** After an answer that comes later than the refusal, one slot can stay unused for about 5 s. Until its hedge is due, 0.3-2 s after an assignment, a resume has no claim, unless it [was on the waitlist before](resume-loses-claim-on-replaced-poll.md).

**Test.** `TestResumeKeepsItsClaimWhileARelayDoesNotAnswer`, `TestResumeKeepsItsClaimAfterARelayDidNotAnswer`, `TestClaimOfAResumeEndsWithASlowAnswerOrAWithdrawal`,
`TestResumeKeepsItsClaimWhenAConsumedPollReturnsLate`.

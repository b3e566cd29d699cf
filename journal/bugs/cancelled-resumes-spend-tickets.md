# Short stalls used up resume tickets, and a later resume lost its slot

**Found by** an independent test, as a suspicion: a resume makes up to 40 attempts with 8 tickets. That was a wrong guess, since every sealed reply renews one.

**Symptom.** After 28 pauses of their relays, four clients lost them while new clients waited for the same slots. Two were ranked as new sessions for several offers in a row, and broke.

**Cause.** A client cancels its resume when the old path recovers. The broker has then spent the ticket, and its replacement is lost. The client kept such tickets in rotation,
and the bridge replaced them only hourly or at a new path.

**Fix.** A ticket that may be spent is used last. The client also asks the owner for new ones. That run broke 5 of 12 sessions before, and 0 of 20 after, with [a related fix](unanswered-resume-loses-claim.md).

**Cost.** One new control message, which a bridge of 0.2.0 ignores, and up to 600 bytes a minute.

**Test.** `TestResumeKeepsItsRankAfterLostReplies`, `TestTicketRequestIsServedOnceAndAfterAMinute`.

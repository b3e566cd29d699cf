# A new session took the slot of a resume whose offer went to a replaced poll

**Found by** an independent test of the core promises. In a full pool, a new session got a slot before a waiting resume in 3 of 26 relay restarts.
A second test showed that [an earlier fix](unanswered-resume-loses-claim.md) had not changed this.

**Cause.** A new relay replaces its first poll when its NAT measurement ends, and never sees an offer on the old one. That resume had no claim until its hedge
was due. After that the relay was excluded from its search, and `getDemand` counted the relay's slots as turned down.

**Fix.** A resume that was on the waitlist stays on it, after the other resumes, until a relay answers. The slots of a relay that owes an answer do not count
as turned down. A new session then came first in 0 of 52 restarts. A third test counted 0 of 26, against 2 of 13 without the fix.

**Failed attempts.** With only the first part, 4 new sessions got slots in 26 restarts. The next version spent a match of the wait ticket for every hedge, so
two declines and one failed match cost a resume its position. The third test found that.

**Cost.** Such a resume keeps one further slot from lower ranks until its relay answers. It still waits 3.5 s for `no_answer`.

**Tests.** `TestRefusedResumeKeepsItsClaimBeforeItsHedgeIsDue`, `TestResumeKeepsItsClaimOnARelayThatReplacedTheAssignedPoll`,
`TestDeclinedAssignmentsSpendOneMatchOfAResumesWaitTicket`.

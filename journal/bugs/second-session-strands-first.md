# A new connection during a partial partition broke the older session

**Found by** an independent test of the core.

**Symptom.** An owner lost its routes to the other bridge and to the client's two relays, while ten free relays still reached it. A new connection started a second session.
The client then sent no offer, and the older session's streams were reset after 62 s.

**Cause.** Matches were counted for the client as a whole, and both worked for the second session. Every redial request also went to the first relay.

**Fix.** A session that has awaited its resume for 10 s gets requests of its own: resumes with its owner as the hint, one relay at a time, for 10 s each.
Such a match is not released as surplus, and is asked to redial at once if it lands on another node. Other redial requests go to the relay that was asked least recently.

**Rejected.** Replacing the two matches by spares. A spare is refused in a full pool, and a crashed owner would cost its users their working relays.

**Cost.** A client cannot tell this fault from a crash. After a crash, each user with a connection on the lost owner makes up to five further matches within the 60 s, and holds one more slot.
`TestNewStreamsLeaveASilentOwner` and `TestLostOwnerCostsOneSessionWhereverTheRelaysLand` required that no other relay is tried, which is the bug.
They now require exactly four such attempts in their 50 s, and the same number of other matches as before.

**Test.** `TestOlderSessionGetsARelayThatReachesItsOwner`, `TestPacedClientResumesItsOlderSession`, `TestRedialsForAnOlderSessionRotateOverTheRelays` and
`TestOlderSessionRequestsAsAResumeAndFollowsRetryHints`.

# The standby stays on a front that is cut off from the owner

**Found by** an independent test of the standby, at dab9325. It is fixed.

**Symptom.** UDP was blocked for a client, and one of three fronts was cut off from the session's owner for 10 to 40 s. Three chats and a UDP flow stalled for 27 s,
although the other two fronts reached that owner. No stream broke. It was seen in one run, and depends on the front that the client draws.

**Cause.** The front reports a silent bridge at once, and the policy takes that as evidence against the owner (`isReportedSilent`). It keeps the carrier until
the path times out. The next standby attached through another front in 1 s.

**Fix.** A session that has streams, no relay path and no live relay moves its standby at such a report (`needsOtherFront`). The report also puts that front last for this owner.
A silent owner is reported by every front, so each further move waits for a backoff of 1 to 15 s, during which the carrier stays open and notices the owner's return.

**Rejected.** Moving at every report: a bridge that pauses for 300 ms would make all of its sessions dial a second front. A live relay that is silent too confirms the report, so those sessions stay.
Two standbys at once: the move takes the same handshake, and the first carrier delivers nothing meanwhile.

**Tests.** `TestSessionWithoutARelayLeavesAFrontThatIsCutOff`, `TestSilentOwnerCausesFewChangesOfFront`, `TestStandbyAsksAnotherFrontAfterAReportOfSilence`.

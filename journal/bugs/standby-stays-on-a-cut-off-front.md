# The standby stays on a front that is cut off from the owner

**Found by** an independent tester of the standby, at dab9325. It is open.

**Symptom.** UDP was blocked for a client, and one of three fronts was cut off from the session's owner for 10 to 40 s. Three chats and a UDP flow stalled for 27 s,
although the other two fronts reached that owner. No stream broke. It was seen in one run, and depends on the front that the client draws.

**Cause.** The front reports a silent bridge at once, and the policy takes that as evidence against the owner (`isReportedSilent`). It keeps the carrier until
the path times out. The next standby attached through another front in 1 s.

**Proposed fix.** At such a report, a session with no relay path opens its standby through another front too. The owner counts as silent when that one agrees.
The rules for a frozen bridge use the same report, so `bench/standby/bridge-freeze.yaml` must not get slower.

# A late status erased the check of a new link

**Found by** an independent test of the status page, in five of six tries on local servers.

**Symptom.** The user changed links during a check. "Works on this network" appeared and vanished.

**Cause.** The page restarts the check when it has submitted a link. If that check ended before the next status, the status's new link name discarded it again.

**Fix.** The reply to the submission names the link, and only another name makes a check outdated.

**Test.** `TestStatusPageDatesItsResultsAndKeepsThemTrue` holds the status back until the check has ended.

# With a fresh link, a client first dialed the removed front

**Found by** an independent tester of [an earlier fix](link-hides-working-fronts.md), 2 of 2. The release did not do it.

**Symptom.** The operator replaced a front, and the user got the new link. The client still connected to the old host, which may have been seized. Its first stream took 1.1 s instead of 0.1 s.

**Cause.** The store kept the old fronts behind the link's, but the transport put the last working front first, and drew its region from all of them.

**Fix.** The directory counts the fronts that it has inherited, and the transport orders those only among themselves, last.

**Test.** `TestFreshLinkComesBeforeTheLastWorkingFrontThatItLacks`.

**Cost.** If the link's fronts are blocked, the client tries up to four of them before the one that worked.

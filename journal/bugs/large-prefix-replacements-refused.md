# A front refused the replacements of a large prefix after a bridge's loss

**Found by** a rehearsal of [the full-size run](../full-size-run.md), with 2,133 users in one /24 and four fronts.

**Symptom.** Each front refused about 300 carriers as `prefix` in the first 2 s after four bridges froze. The refusal's hint is 10 s, so those users waited for a relay's redial.
The p99 of a new connection was 7.3 s on one of that prefix's hosts, and 5.5 to 6.6 s on the others.

**Cause.** A replacement was exempt from the rate of new sessions, but not from the prefix's 128 unproven carriers or its burst of 500 attaches. All replacements arrive within one round trip, before any is proven.
At the documented 16,000 users for each front, that hits a prefix with 2.4% of the users when a third of the bridges stop.

**Fix.** A replacement is limited only by what earned it: an established carrier to the silent bridge, or a claim, which takes from the prefix's rate of new sessions. The prefix's eighth of the carriers and the front's quarter of unproven ones still apply.

**Cost.** Until its replacements are proven, which takes a round trip to the bridge, the prefix's other carriers can be refused with a hint of 2 s, as before.

**Test.** `TestAllReplacementsOfALargePrefixAreAdmittedAtOnce`.

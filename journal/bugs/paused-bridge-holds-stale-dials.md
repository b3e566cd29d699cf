# After a long pause, an idle bridge held its relays' stale dials

**Found by** an independent tester of [the fix that keeps refused connections open](starved-bridge-serves-abandoned-dials.md).

**Symptom.** The only bridge paused for 48 s with 16 users and no standby, and all relays were replaced meanwhile. The median user's next connection worked 6.3 s after the pause in three runs, against 1.3 to 1.7 s before that fix. The slowest took about 7 s in both, and no stream broke.

**Cause.** The bridge took the pause's stale connections for a standing queue. It kept them open until they were 9 s old, and refused those from 1 s too, although it had CPU time for all.

**Fix.** If the bridge has accepted no connection for 4 s, it closes a stale one at once and keeps the usual limit for the others. The median is then 1.0 and 1.4 s.
With 300 users on 4% of a core and all relays lost, no stream broke in one run. Four runs without this change broke 0, 8, 0 and 6.

**Test.** `TestStaleConnectionStaysOpenOnlyIfOthersWereAccepted`.

**Risk.** A starved bridge that has accepted nothing for 4 s looks paused too, and then closes its stale dials at once. One run of the loss of all relays broke no stream with this rule, where earlier runs broke 0 to 8.

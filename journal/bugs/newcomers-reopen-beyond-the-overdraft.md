# Newcomers could spend a front's whole month by reopening

**Found by** an independent tester of the [fix for small shares](small-standby-share-delivers-nothing.md), which caused it. No test reached the end of the newcomers' overdraft.

**Symptom.** Once that overdraft was spent, 20 users who never had a relay still took 35 kB/s from a refill of under 1 kB/s, which is more than their floors.
That was on real processes, built with a `minVolumeBurst` of 400 KiB, since 64 MiB take over an hour. In a surge they would have spent the reserve of the sessions that lose their relays.

**Cause.** A starved carrier is ended, and its debt overdraws the volume without limit. Its client then opens another as an existing session, with new credit.
The admission checks the prefix's overdraft, but cannot check the class's: only the owner's reply shows that a session is a newcomer.

**Fix.** While the newcomers' volume is below zero, a flow that proves to be one gets no credit, and is starved after 2 s.

**Cost.** Those sessions break unless another front or a relay takes them. In the run above all 20 did, the front spent 1.3 kB/s, and the chat of an established session never waited.

**Test.** `TestNewcomersGainNoVolumeByReopening`, in which they used 98 MB without the fix, and may use 1.9.

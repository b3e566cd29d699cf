# Tests of a drain began while the other bridge was overloaded

**Found by** repeating every test under CPU load.

**Symptom.** `TestDrainingOwnerKeepsOldConnectionsOnly` got no session on the other bridge in 1 of 14 runs of its package.

**Cause.** The test did not check a precondition. After a pause of 1 s a bridge reports an overload for 5 s, and its peers forward no new session
to it. The client then rightly opens its stream on the draining session.

**Fix.** This test and `TestDrainNeedsNoFreeSlot` start the drain once no bridge reports an overload. With the process stopped for 1.5 s, one second
after its start, the first failed 9 of 15 runs before, and 0 of 15 after. A pause during the drain itself can still fail them.

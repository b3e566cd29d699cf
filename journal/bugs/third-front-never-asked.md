# With two fronts connected, a third is never asked

**Found by** an independent tester of the standby, in 0.4.0. It is fixed.

**Symptom.** One front had no standby, and a second had lost its route to one bridge. Every session of that bridge asked the second for 60 s and broke, in 4 of 4 runs. The third front reached the bridge, and got no request.

**Cause.** `limitDials` preferred any connected front to a dial, even one that had just failed. "Bridge unreachable" ends a `Conn`, so each new one began with the same front.
Checking an idle connection also used up the one dial that a `Conn` may make.

**Fix.** A connected front that has failed no longer delays that dial, and only a front without a connection uses it up.

**Cost.** A session without a relay whose bridge has crashed now dials each front once, at the policy's backoff. A standby beside a relay still dials no third front.

**Tests.** `TestThirdFrontIsAskedBesideTwoConnectedOnes`, `TestRandomFaultsOfFrontsBreakNoStream`.

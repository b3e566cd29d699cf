# `status` called a bridge without a certificate "draining"

**Found by** an independent test of the operator's tools.

**Symptom.** No user could connect, and `status` exited 0. `/readyz` said "starting or draining".

**Cause.** One gauge stood for every reason not to be ready.

**Fix.** `pathfrost_not_ready` carries the reason of a failed readiness check. `status` shows "not ready" with it, and exits 1.

**Test.** `TestStatusFailsForANodeThatIsNotReady`.

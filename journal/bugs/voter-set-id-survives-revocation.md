# A revocation could leave the ID of the voters unchanged

**Found by** a new test of [another bug](revocation-needs-a-flag-after-restarts.md), which failed in some runs with new keys.

**Symptom.** Two restored nodes that had caught up only among the four nodes left by a revocation counted as caught up among all five. A stale copy of `operator/` then reverted a confirmed change, and exited 0.

**Cause.** The ID hashed the sorted member keys and then the revoked keys, with no separator. If the first revoked key was the greatest, as in one deployment of *n*, the bytes were the same.

**Fix.** The member count is appended when the first revoked key exceeds every member's. Appending it always would have changed every ID, and no released node would count as caught up.

**Test.** `TestVoterSetIDChangesWhenTheGreatestKeyIsRevoked`.

**Cost.** In such a deployment, released nodes and new programs disagree on the ID. Until all are updated, a publish may need every node.

# A revocation could leave the ID of the voters unchanged

**Found by** a new test of [another bug](revocation-needs-a-flag-after-restarts.md), which failed in some runs with new keys.

**Symptom.** Two restored nodes that had caught up only among the four nodes left by a revocation counted as caught up among all five. A stale copy of `operator/` then reverted a confirmed change, and exited 0.

**Cause.** The ID hashed the sorted member keys and then the revoked keys, with no separator. If the first revoked key was the greatest, as in one deployment of *n*, the bytes were the same.

**Fix.** A revocation also adds the zero key to the manifest's revoked keys, once. It sorts first, so it separates the two lists. Released nodes take it for one more revoked key, and compute the same ID.

| Option | Verdict |
|---|---|
| Always append the member count | Changes every ID, so no released node counts as caught up |
| Append it only if the first revoked key exceeds every member's | The first fix, withdrawn. An independent tester of it let the release revoke the greatest key, and stopped one of seven nodes. The new `publish` then found no quorum, also after the other six were upgraded: none could catch up from a released peer (2 of 2). `pending.toml` stores IDs too |

**Test.** `TestVoterSetIDChangesWhenTheGreatestKeyIsRevoked`, `TestVoterSetIDIsTheHashOfTheKeys`.

**Cost.** 64 bytes in a manifest. A revocation that the released operator program signs can still keep the ID.

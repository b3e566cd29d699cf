# Another local user could hold all of the status page's connections

**Found by** a code review.

**Symptom.** With 64 connections open and unused, the page did not load.

**Cause.** The listener stopped accepting at its limit, whoever held the connections.

**Fix.** The limit counts only connections that have not sent the secret, and a new one replaces the oldest of those.

**Test.** `TestConnectionsWithoutTheSecretDoNotLockThePageOut`.

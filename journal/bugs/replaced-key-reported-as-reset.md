# `status` with a replaced signing key sometimes reported a reset

**Found by** following up an independent test of the operator's tools.

**Symptom.** `status` from a backup that predates a key replacement fails, as it must. Of 300 rows, 292 said that the node does not accept the signing key, and 8 `connection reset by peer`.

**Cause.** The node closed the link of an unknown key with the dialer's half-close unread.

**Fix.** For the operator's two protocols it reads that first, within the 5 s that an unauthenticated link has.

**Test.** `TestRequestWithAReplacedKeyAlwaysNamesTheKey`.

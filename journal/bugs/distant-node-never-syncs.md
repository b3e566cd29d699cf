# A distant node never fetched a manifest that it had missed

**Found by** an independent tester of the operator's tools.

**Symptom.** A bridge that was cut off during a publish stayed on the old manifest, at a round trip of 350 ms with 3 kB and of 220 ms with 140 kB. If that publish revoked a node, the bridge lacked the new secret, and 16 of 16 streams broke.

**Cause.** The periodic poll gave a vote and the following fetch or push 2 s together. They need six to nine round trips and TCP's slow start.
The serving side had the same mistake: 5 s for a handshake, a request and a reply of up to 1 MiB.

**Fix.** The poll has no total timeout. Both ends of a request use one deadline that follows progress (`cluster/transfer.go`): 9 s, and a second more for every 4 KiB.
Up to three polls run at once, so that dead peers do not lengthen the interval. A stranger keeps the fixed 5 s.

**Rejected.** A longer fixed timeout moves the limit to another size and rate. An idle timeout cannot see a sender's progress once the kernel has buffered the request, and lets a peer trickle without end.

**Test.** `TestDistantNodeFetchesALargeManifestThatItMissed`.

# An upgrade on a full disk took a bridge back to an older manifest

**Found by** an independent tester of the operator's tools.

**Symptom.** At 250 ms from its peers, a deny rule that was in force lapsed for a second after `upgrade`: 8 of 99 streams reached the denied address. Without a reachable peer it would have lasted.

**Cause.** The new process read `manifest.bin`, and gave its peers one second. Manifests passed only from the newest process to old ones.

**Fix.** Before it serves, a process copies the manifest and the revocations of the node's other processes, and an upgrade fails if it cannot. It copies again when a report shows a higher
version, since the old process takes publications until the handover. It uses the vote and fetch requests, which every process already serves on loopback, so no message changed.
It never pushes, because the old process would wait for its disk. The tester's case then gave 0 of 100.

**Test.** `TestNewGenerationStartsWithTheManifestThatTheOldOneCouldNotSave`, `TestNewGenerationAdoptsALaterManifestOfTheOldOne`.

**Cost.** One or two loopback requests at a start. A restart beside a paused old process takes a second longer.

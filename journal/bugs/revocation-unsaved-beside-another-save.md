# Beside another save, a node did not wait for the save of its revocation

**Found by** an independent tester of [an earlier fix](stalled-disk-stops-manifests.md): `TestRevokedBridgeStaysRevokedAfterARestartWithoutPeers` failed 25 of 200 runs, and 230 of 400 beside other tests on the same cores.

**Cause.** `statefile.Saver` returns at once while any write is in progress, also on a healthy disk. The proof was then still unsaved when `AddRevocationProof` returned.

**Fix.** The member waits behind that write too, for at most a second in all. The test then passed 1,000 of 1,000.

**Test.** That one, and `TestSaveAndWaitOutlastsAnEarlierWriteUnlessTheDiskStalls`.

**Cost.** On a stalled disk each adoption and each poll of peers waits a second, not only the first.

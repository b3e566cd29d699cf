# With a stalled disk, an old process missed published deny rules

**Found by** an independent tester of the operator's tools, who delayed every `fsync` of an upgraded bridge.

**Symptom.** Of two published rules the newest process applied both. The old process applied the first, and 20 s after the second it still carried a stream to the denied address.

**Cause.** The loop that reads the newest process's directives waited for the save of the manifest. So did the poll of peers, and each adoption of a revocation.

**Fix.** Only an answer that confirms something waits for the disk: a publication, the operator's vote, a link report. The other callers use `statefile.Saver`, which
delays each by at most a second. Returning its `ErrPending` from `Update` was tried first, and dropped: it also appears on a healthy disk, beside another save.

**Test.** `TestNodeWithAStalledDiskKeepsAdoptingManifestsAndRevocations`.

**Cost.** None on a working disk.

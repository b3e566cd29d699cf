# A node never saved a manifest after one failed write

**Found by** an independent test of the operator's tools.

**Symptom.** A broker whose disk was full for a moment accepted a revoked bridge after its restart. `check` passed.

**Cause.** `Member.Update` tried the write once, under the mutex of all links, and then reported that version as saved.

**Fix.** The node adopts the manifest first, and repeats the write every 2 s. Its reply to a publication and its link report carry the error
until then.
A client or a relay repeats the save of its directory when it next receives one.

**Test.** `TestFailedSaveIsReportedAndRetried`, `TestStoreRepeatsAFailedSaveUntilItSucceeds`.

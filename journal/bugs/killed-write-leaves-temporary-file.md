# A killed command left temporary files for ever

**Found by** an independent test of the operator's tools.

**Symptom.** 300 killed publishes and a complete one left 28 hidden `.tmp` files, of mode 0600 and beside their targets. They were of the link, the manifest and its
records, and held no private key. The same code writes `tls.key` and the output of `delegate`, whose leftover would be a valid signing key that the operator does not know of.

**Cause.** `atomicfile.Write` picks a random name, and only the removal of a client's link deleted such files.

**Fix.** A successful write removes the temporary files of its target, so repeating a killed command cleans up. A concurrent writer that loses its file starts again.
A file stays until its target is next written.

**Cost.** One directory listing for each write.

**Test.** `TestWriteRemovesTheTemporaryFilesOfAKilledWrite`, `TestConcurrentWritesOfOnePathSucceed`.

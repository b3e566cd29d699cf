# A stalled disk at the client's start blocked the browser's proxy port

**Found by** an independent test of the operator's tools, with `strace` delaying each `fsync` by 15 s.

**Symptom.** The main port carried streams, while the browser's port accepted connections and answered none. Ctrl-C waited for the whole save.

**Cause.** The first save of the instance record ran before the port was served. The status page's file was saved in the same way, before the page and its proxy were served.

**Fix.** Both saves go through `statefile.Saver`, as those of the [other state files](state-files-under-mutexes.md) do. The start waits at most 1 s for each, and the exit about 10 s.
The page opens in the browser when its first save succeeds.

**Cost.** A save that takes over 1 s logs a warning. An exit during the stall can leave the file, as a crash does; its readers verify it.

**Test.** `TestStalledSaveBlocksNeitherTheStartNorTheExit` covers the function that both saves use. The test's case passes on real processes.

**Limit.** The first start with a link still waits for the disk, probably to save that link: 34 s with each `fsync` delayed by 8 s, as in 0.3.1. No connection exists by then.

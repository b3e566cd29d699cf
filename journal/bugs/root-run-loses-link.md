# After a run as root the user had no link, and the next link overwrote it

**Found by** an independent test of the client's program.

**Symptom.** After `sudo -E pathfrost client FRESH_LINK`, the user's page said that there was no link. Another operator's link then replaced the fresh one, which was saved nowhere else.

**Cause.** Root's files had mode 0600, and a file that could not be read counted as missing. [The earlier fix](root-owned-lock-blocks-saves.md) covered only the locks.

**Fix.** State files and directories that root creates get the owner of their parent. That includes a relay's usage and the hints about servers, but no keys and no running client's secret.
While `link.txt` exists and cannot be read, no link is changed, and the error names the file.

**Cost.** A user whose `link.txt` already belongs to root must change its owner before another link can be saved.

**Faults of the first fix,** which its independent test found. A system call filter killed root at a needless `fchown` in its own directory. With umask 077 the locks still belonged to root.
Syncing the hint about STUN servers delayed an offer, so that file is replaced without a sync. That deleted the FIFO with which
`TestStalledStateFileDelaysOneGathering` stalled the write, so the test now blocks the write itself.

**Test.** `TestFilesThatRootSavesBelongToTheOwnerOfTheirDirectory` (tag `lab`), `TestUnreadableDefaultLinkIsReportedAndNotReplaced`.

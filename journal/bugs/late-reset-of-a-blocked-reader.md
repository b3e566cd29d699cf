# An abort reaches a peer that has stopped reading only after 20 minutes or more

**A limit,** which docs/reliability.md states.

**Found by** an independent test of the proxy.

**Symptom.** An application aborted an upload that was blocked, because the destination did not read. The destination's socket was reset after 1,492 s. Over direct TCP it is reset at once.

**Cause.** The reset follows the acknowledged bytes, and waits 20 minutes for a reader that shows no progress. Bytes that move into the socket's send queue count as progress,
and the client and the exit each wait in turn for the bytes that they hold.

**Fix.** None that keeps [a slow reader's bytes](slow-reader-reset-after-abort.md). Over direct TCP, a reader of 200 B/s and one that never read showed their senders the same window,
acknowledged bytes and send queue for 327 s, and a slower reader or a larger buffer takes longer. Any timeout that resets the one cuts the other. A shorter timeout only for senders that were blocked
would cut the same readers in larger transfers. The first sample always counted as progress, which made the wait 22 minutes; that is fixed.

A timeout of 350 s passed the test of this report, and resets the slow reader of `TestLimitsOfTheWaitForAReader` five minutes before it would take its bytes. Until then the two tests' sockets
answer every call alike, so no rule passes both, and no fix is left.

**Test.** `TestLimitsOfTheWaitForAReader` requires a reset after exactly 20 minutes, and none for the slow reader. The report's own test contradicted it, and was deleted.

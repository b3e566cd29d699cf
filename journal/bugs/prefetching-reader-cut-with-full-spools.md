# A reader that slows down after a prefetch can be cut while all spools are full

**Symptom.** A reader takes 128 kB or 1 MB quickly and then 4 to 16 kB/s from nginx, whose send timeout is 60 s. The bridge's spools are full, and the client has at least 15 other slow streams.
The origin ended 4 of 40 such downloads. No byte was wrong. Direct TCP cut three of the four too, and served the fourth with waits of up to 59 s, so that one breaks the rule of [the design](../exit-window.md).

**Cause.** The one that was traced had no reservation, because its client's other streams had reserved the memory. The other three were not traced.

**Attempt.** A stream [no longer needs the bridge's transit memory](lossy-and-near-origins-cut-slow-readers.md) to use its client's. That did not help these readers.
With 20 slow downloads on each of two clients, for 240 s, the origin cut 5 of 40 before and 6 of 40 after, in one run each. Those six had prefetched 1 MB. Direct TCP lost 10 and 4 of 20 in the same runs.

Twenty files of 50 MB need more than a client's 256 MiB. Lending the reserved memory, or keeping a part of it free, would only postpone the cut, or move it to the readers that direct TCP always serves. Neither was built.

**Test.** `TestPrefetchingReaderIsServedWhenOthersHaveReservedThePeersMemory` shows the traced cause, and is expected to fail.

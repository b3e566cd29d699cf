# A reader that slows down after a prefetch can be cut while all spools are full

**Symptom.** A reader takes 128 kB or 1 MB quickly and then 4 to 16 kB/s from nginx, whose send timeout is 60 s. The bridge's spools are full, and the client has at least 15 other slow streams.
The origin ended 4 of 40 such downloads. No byte was wrong. Direct TCP cut three of the four too, and served the fourth with waits of up to 59 s, so that one breaks the rule of [the design](../exit-window.md).

**Cause.** The one that was traced had no reservation, because its client's other streams had reserved the memory. The other three were not traced.

**Attempt.** A stream [no longer needs the bridge's transit memory](lossy-and-near-origins-cut-slow-readers.md) to use its client's. That did not help these readers.
With 20 slow downloads on each of two clients, for 240 s, the origin cut 5 of 40 before and 6 of 40 after, in one run each. Those six had prefetched 1 MB. Direct TCP lost 10 and 4 of 20 in the same runs.

Twenty files of 50 MB need more than a client's 256 MiB. Lending the reserved memory, or keeping a part of it free, would only postpone the cut, or move it to the readers that direct TCP always serves. Neither was built at first.

**Partial fix.** Postponing is enough for a few such readers: the reservations are mostly unused, and shrink after two minutes. They now leave a quarter of the client's free memory to streams that have none,
except for a session's only one. The client offers 344 MiB, so that it can reserve as much as before. Two clients had 20 slow downloads each, eight of them after 1 MB, for 240 to 330 s:

| | Cut readers, by run | Periods in which a spool lacked memory | Longest wait of an origin after a prefetch of 1 MB |
|---|---|---|---|
| Before | 3, 0 and 1 of 40 | 446, 420, 177 | 60, 51, 60 s |
| After | 0 and 0 of 40 | 0, 0 | 24, 30 s |
| Direct TCP | 8 to 10 of 20 | | 60 s |

**Cost.** A client can hold 88 MiB more. One that offers less, such as eab18fc4, gets a quarter fewer reservations, and a busy bridge starts its further downloads slowly.

**Why the rest is open.** Each such reader of 8 kB/s needs a further 24 kB/s of memory until its file ends, so any bound is reached. In a simulation with 256 MiB, whose reservations never shrink, eight of them last 7 minutes.

**Test.** `TestPrefetchingReaderIsServedWhenOthersHaveReservedThePeersMemory`. `TestEightPrefetchingReadersAreServedBesideFullSpools` is expected to fail.

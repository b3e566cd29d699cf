# A reader that slows down after a prefetch can be cut while all spools are full

**Symptom.** A reader takes 128 kB or 1 MB quickly and then 4 to 16 kB/s from nginx, whose send timeout is 60 s. The bridge's spools are full, and the client has at least 15 other slow streams.
The origin ended 4 of 40 such downloads. No byte was wrong. Direct TCP cut three of the four too, and served the fourth with waits of up to 59 s, so that one breaks the rule of [the design](../exit-window.md).

**Cause.** The one that was traced had no reservation, because its client's other streams had reserved the memory. The other three were not traced.

**Test.** None. [The runs](../exit-window.md#readers-that-were-cut-all-along) take over five minutes, and whether direct TCP serves such a reader varies between them.

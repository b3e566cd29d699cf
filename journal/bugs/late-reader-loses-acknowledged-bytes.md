# A slow reader that also writes lost acknowledged bytes

**Found by** an independent test of the proxy.

**Symptom.** `Drain` returned nil, and a destination that wrote progress lines got 24.4 of 30 MB. A download that was wholly in the client lost its last 2 MB when a drain expired.

**Cause.** The splice took "the stream's context is live" for "the socket failed", and then reset the stream, which discards its unread bytes. But the session postponed
that context for late readers, so that the splice's five-minute timer would not start. The reader's first byte after the end therefore discarded the rest.

**Fix.** Each error is attributed where it occurs, by `failSocket` or `failStream`, and the stream is reset in one place, after both directions have ended.
The postponement is gone, and one timer in the splice serves every ending. docs/reliability.md states the rule.

**Test.** `TestStreamsEndAsOverDirectTCP` runs four endings, four readers and both directions through four connectors, with and without loss, and compares each with direct TCP.

The script for the expired drain assumes that the client has the whole download once the bridge has read it. It now fails in most runs, also without the reader's writes and on 0.3.1,
probably because the window follows the reader's rate and leaves the last bytes at the bridge. The reader gets a reset, not an EOF. With the bridge stopped 4 s later it passed 4 of 4 runs.

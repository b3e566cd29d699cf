# The limit on one-way datagrams dropped honest streams

**Found by** an independent tester of [the limit on floods](one-reply-permits-a-flood.md).

**Symptom.** A real client sent UDP through its SOCKS5 proxy. Before that limit, everything below arrived.

| Stream | Arrived |
|---|---|
| A call; 10 Mbit/s with a reply in 5 s; 30 Mbit/s with a reply in 10 ms | All |
| 25 Mbit/s with a reply each second | 68% |
| 30 Mbit/s with a reply in 100 ms | 86% |
| 2 Mbit/s with a reply in 5 s, beside 25 Mbit/s of another client of its prefix | 69% |

**Cause.** The sessions of a prefix share 16 Mbit/s to a network, in order of arrival.

**Fix, for the last row.** The lower half of that burst is kept for each session's first 4 Mbit/s. The slow stream now arrives whole, and the prefix's total is unchanged.

**Still open.** The fast streams lose their excess. The exit cannot tell them from a flood of a host that seldom replies. A credit of one second for each reply would pass both, so it was not built.
The reserve is for a session, so a slow stream still shares that loss with a fast one of its own session. A second independent tester measured 65% of 2 Mbit/s beside 25.

**Test.** `TestFastOneWayStreamLeavesTheSlowOnesOfItsPrefix`. `TestFastOneWayStreamPasses` and `TestFastOneWayStreamLeavesTheSlowOneOfItsSession` are expected to fail.

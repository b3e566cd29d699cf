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

**Fix, for the last row.** The last 512 KiB of that burst are kept for each session's first 4 Mbit/s. The slow stream now arrives whole, and the prefix's total is unchanged.

**Fix, for the fast streams.** The exit cannot tell them from a flood of a host that replies as seldom, so the question is only what such a host may get.

| Option | Result |
|---|---|
| A credit of one second for each reply | Not built. Credits add up over sessions and ports, so a few replies a second would permit 200 Mbit/s |
| A higher rate for all | Not built. One reply would permit it for 30 s |
| **A further 32 Mbit/s for each prefix and network, for ports that have replied twice in 3 s** | Kept. 25 Mbit/s with a reply each second pass whole, and four streams of 100 Mbit/s get at most 50 together |

The burst grew from 1 to 2 MiB, which covers 25 Mbit/s until the second reply. A port that replies once still gets 16 Mbit/s.

**Fix, for a slow stream beside a fast one of its session.** A second independent tester measured 65% of 2 Mbit/s beside 25, because the fast stream used the session's reserve.
Only streams below 4 Mbit/s use all of it now, and the slow one passes whole beside 100 Mbit/s.

**A regression of that fix,** found by an independent tester: a stream of 4 Mbit/s or more lost its session's reserve too. Beside 30 Mbit/s of another client of its prefix, 3.7 and 3.8 of 5 Mbit/s
arrived instead of 5.0, and beside 100 Mbit/s 11% in the unit test. Faster streams now use the upper half of both reserves, and 5.0 arrive again (`TestStreamAboveTheSlowRateKeepsItsSessionsReserve`).

**The bound on real programs.** Of 60 Mbit/s, a port got 15.1 after one reply, 15.4 with a reply in 3.2 s, and 46.0 with one in 1.4 s (15.8 before).

**Cost.** A host that answers once a second can be sent 48 Mbit/s from one prefix instead of 16. A stream above that, or above 16 Mbit/s with rarer replies, loses its excess.

**Tests.** `TestFastOneWayStreamPasses`, `TestPortsThatKeepReplyingShareOneRate`, `TestFastOneWayStreamLeavesTheSlowOneOfItsSession` and `TestFastOneWayStreamLeavesTheSlowOnesOfItsPrefix`.
The last one's fast stream now gets a reply in 5 s, since its limit of 25% of 50 Mbit/s contradicts the first test at one a second.

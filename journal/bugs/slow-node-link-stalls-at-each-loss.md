# A node link with a long round trip stalls at each loss, and cannot be dialed again

**Found by** reading the servers' timeouts for [the very slow owner](very-slow-owner-loses-its-paths.md).

**Symptom.** At a round trip of 8 s with 3% loss, fronts and other bridges often answered "unreachable" for an owner that was running.

**Cause.** A link counted as stalled after 4 s of silence. TCP delivers nothing for a round trip after a loss, so every loss closed the channels that awaited the owner's first packet.
A link ended after 25 s. A dial had 5 s for TCP's handshake, so that link never returned. A front also ended an unproven standby after 20 s.

**Fix.** The two limits are at least four and eight of the kernel's round trips. A forwarding dial has 20 s, and the first that succeeds ends those that overlap it. An unproven standby has 45 s.

| `very-slow-bridge`, seeds 1 to 4, with the client unchanged | Before | After |
|---|---|---|
| Stalls of dialed links | 69, 69, 53, 52 | 14, 18, 14, 16 |
| Links that ended | 0, 1, 2, 0 | 0, 0, 0, 0 |
| Broken chats | 3, 3, 1, 1 | 3, 0, 0, 1 |

Host CPU was 39% after, with peaks of 86% before. The stalls that remain are in the first seconds, before the kernel has measured the new round trip. The other breaks were the client's.

An independent test then slowed *every* bridge, to 4 s with 5% loss, and a chat broke. A front that heard no bridge for 2 s took itself for cut off, and ended all carriers. That limit is now four round trips too.

**Test.** `TestLinkWithALongRoundTripOutlastsTheRepairOfALoss`, `TestFrontWhoseBridgesAreAllSlowKeepsItsCarriersThroughALoss`.

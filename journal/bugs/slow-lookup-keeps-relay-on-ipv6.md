# Slow lookups kept a native relay on a broken IPv6 route

**Found by** an independent tester of [the fix for silent IPv4 routes](relay-stays-on-silent-ipv4.md), which caused it. That had undone part of [an earlier fix](relay-stays-on-broken-ipv6.md).

**Symptom.** The relay's IPv6 route dropped large packets, and each lookup took 3 s because a name server was silent. Its user had no connection after 150 s (2 of 2 runs).
Before that fix the user connected after 15.2 s, and with fast lookups after 12.2 s.

**Cause.** The preferred IPv4 dial was cancelled after 2 s, which included its lookup. The next dial then took IPv6 again, every time.

**Fix.** The IPv4 dial keeps running beside the second one, so the 2 s are a lead and no timeout. The user connects after 15.2 s, and with a dead IPv4 route still after 2.2 s.

**Cost.** A second lookup, and at times a TCP handshake that goes unused, when IPv4 takes over 2 s.

**Test.** `TestRelayMovesToIPv4AlthoughEveryLookupIsSlow`.

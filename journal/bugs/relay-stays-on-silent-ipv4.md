# One broken IPv6 handshake moved a native relay to a silent IPv4 route

**Found by** an independent tester of [the fix for IPv6 routes](relay-stays-on-broken-ipv6.md), which caused it. No release has it.

**Symptom.** A dual-stack relay reached its bridge only over IPv6. The bridge hung for 3 s during a handshake, and was restarted.

| IPv4 drops | The user connects, with 0.4.0 | With the bug | Now |
|---|---|---|---|
| Every packet | 1.4 s | 32.6 s | 2.2 s |
| Large packets | 9.4 s | 36.6 s | 13.6 s |

**Cause.** Any failure over IPv6 made the relay prefer IPv4. That dial then had the whole timeout of 30 s and no fallback. Only a deadline ended the preference, and a client that leaves cancels the dial before it.

**Fix.** The IPv4 dial gets [a lead of 2 s](slow-lookup-keeps-relay-on-ipv6.md), and a connection over IPv6 after it ends the preference. So does an attempt over IPv4 that fails after 2 s or more, for whatever reason.

**Rejected.** Ending the preference at every failure: the loser of a race between two bridges would send the relay back to a broken IPv6 route.

**Cost.** A relay whose IPv6 route is broken tries it once more after a bridge has been slow. One whose IPv4 drops large packets still loses one match after a failure over IPv6, or [pauses for half a minute](idle-relay-checks-a-silent-ipv4-route.md).

**Test.** `TestRelayReturnsToIPv6IfIPv4IsSilent`.

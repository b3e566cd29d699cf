# Open: a paused relay checks its bridge over a silent IPv4 route for 20 s

**Found by** an independent tester of [the fix for silent IPv4 routes](relay-stays-on-silent-ipv4.md), whose 13.6 s came from one run. It is a regression since 0.4.0.

**Symptom.** A dual-stack relay's IPv4 route dropped large packets. Its bridge hung for 3 s and was restarted. The relay's user connected after 26 to 38 s in 18 of 23 runs, and otherwise after 13 to 14 s. With 0.4.0 it took 1 to 10 s in 11 runs.

**Cause.** The failures over IPv6 make the relay prefer IPv4, and three in a row pause it. `checkBridge` then completes TCP's handshake over IPv4, and waits its 20 s for TLS. A backoff of 5 to 10 s follows.
The lead of 2 s covers only TCP's handshake, and no client's departure cancels this dial. The logs show the pause; its parts were read from the code.

**Not tried.** Racing the whole handshakes of both families in `checkBridge`. For every dial, that would cost a slow bridge a second TLS handshake.

**Test.** `TestDialLeavesAPreferredIPv4RouteThatConnectsAndStaysSilent` is expected to fail.

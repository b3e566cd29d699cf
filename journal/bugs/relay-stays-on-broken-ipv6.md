# A native relay never left an IPv6 route that drops large packets

**Found by** an independent tester of cases from public reports.

**Symptom.** With intact IPv4, the relay stayed at "no bridge can be reached" (3 of 3).

**Cause.** Go's dialer falls back to IPv4 only during TCP's handshake, whose packets are small.

**Fix.** After a connection to a bridge or probe has failed over IPv6, the relay dials IPv4 first, until [IPv4 is silent itself](relay-stays-on-silent-ipv4.md). Racing the families through TLS, as for fronts,
was rejected: every dial that takes over 300 ms would cost a busy bridge a second handshake.

**Cost.** The first connection still waits for its timeout.

**Test.** `TestRelayLeavesAFamilyThatConnectsAndStaysSilent`, with a simulated route.

# The standby blocked the connection that it shares with signaling

**Found by** an independent tester of cases from public reports.

**Symptom.** During a download the path to the client began to drop packets above 1,324 bytes, with no ICMP. When the relays restarted, its streams were reset 64 s later, beside free relays (3 of 3 runs).
The stall was 2.9 s with 0.3.2, 3.4 s with `standby = false`, and 7 s with `net.ipv4.tcp_mtu_probing=1` at the fronts. A client that starts on such a path does not connect.

A filter that silences each connection after 25 packets broke 2 sessions in 60 relay losses, and stalled the others for 4 to 54 s. With 0.3.2 none of 32 broke.

**Cause.** The standby's first full-size segment is never delivered, and the resume's reply waits behind it. No new handshake can finish with a certificate chain of a usual size, because nothing lowers the MSS.
Under the filter, the standby's requests and the loss probes probably use up a new connection's packets. That was not confirmed.

**Fix.** A client announces an MSS of 1,220 for 10 minutes after either of two signs: a late PING on a connection whose bytes are all acknowledged and which has received segments out of order,
or a handshake that timed out although the front acknowledged some of it. The stall was then 3.0 s. Only Linux can set the option before it connects, so the package also sets `tcp_mtu_probing`.

A low MSS for every connection was rejected: in a client's SYN or a front's answer it would mark them for a passive censor. A separate connection for signaling would not help, since its handshake needs full segments too.

Under the filter of 25 packets the connection falls silent, which [the client now notices](../blocked-fronts.md) also just after a handshake. No stream broke in three runs of 16 losses, one of them before the change.
The median stall fell from 8.7 s to 5.3 and 5.9 s. The longest was 25 s before, and 14 and 24 s after, with 268 SYNs before and 216 and 301 after.

**Still open.** Those long stalls exceed the tester's 10 s, and no test shows them. Sending the resume alone on a new connection was not tried.

**Tests.** `TestOfferPassesAnMTUBlackHoleBesideTheStandby`, whose filter now passes a connection that announces a small enough MSS, `TestPeerSendsSegmentsOfTheContextsSize` and `TestFilteredHelloKeepsTheUsualSegmentSize`.

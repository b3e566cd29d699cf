# Open: the standby blocks the connection that it shares with signaling

**Found by** an independent tester of cases from public reports.

**Symptom.** During a download the path to the client began to drop packets above 1,324 bytes, with no ICMP. When the relays restarted, its streams were reset 64 s later, beside free relays (3 of 3 runs).
The stall was 2.9 s with 0.3.2, 3.4 s with `standby = false`, and 7 s with `net.ipv4.tcp_mtu_probing=1` at the fronts. A client that starts on such a path does not connect.

A filter that silences each connection after 25 packets broke 2 sessions in 60 relay losses, and stalled the others for 4 to 54 s. With 0.3.2 none of 32 broke.

**Cause.** The standby's first full-size segment is never delivered, and the resume's reply waits behind it. No new handshake can finish with a certificate chain of a usual size, because nothing lowers the MSS.
Under the filter, the standby's requests and the loss probes probably use up a new connection's packets. That was not confirmed.

**Not tried.** Set `TCP_MAXSEG` on the dial after a handshake's timeout, and `tcp_mtu_probing` in the package. After connections have fallen silent early, send the resume alone on the next.

**Test.** `TestOfferPassesAnMTUBlackHoleBesideTheStandby` is expected to fail. Its connections have no MSS, so a fix in the kernel's settings needs a test in the lab. The filter has no test.

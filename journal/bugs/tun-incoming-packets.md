# Packets from outside reached applications under --tun

**Found by** an independent test of the TUN device.

**Symptom.** An application's UDP socket received 30 of 30 datagrams sent to the host's own addresses. Its reply to a remote host came from the exit, which links the two addresses.

**Cause.** The firewall had no input chain.

**Fix.** It drops what is not loopback, the device, DHCP, neighbour discovery or the client's own. UDP is recognized by the receiving socket's mark, because a relay's first packet may precede the client's.

**Cost.** The kernel needs nftables' `socket` expression (Linux 4.19). Routing rules cannot block incoming packets, so only the firewall does.

**Test.** `TestTUNAdmitsNothingFromOutside`.

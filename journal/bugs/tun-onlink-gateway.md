# A host with --tun did not answer the ARP requests of an onlink gateway

**Found by** an independent test of the clients.

**Symptom.** With a /32 address, an `onlink` gateway and `rp_filter=1`, nothing arrived once the gateway's neighbour entry had expired.

**Cause.** ARP's reverse-path check used the main table without its default route. No other route covers such a gateway, so the check led to the device and failed.

**Fix.** Each `onlink` gateway gets a rule that leads to the main table. TCP, UDP and ICMP still enter the device, by earlier rules. Marking all ARP packets was rejected: it needs an nftables family that kernels can lack, and fails while the firewall is flushed.

**Cost.** Without the firewall, a privileged raw socket can reach that gateway, as it can any neighbour.

**Test.** `TestTUNAnswersTheARPRequestsOfAnOnlinkGateway`.

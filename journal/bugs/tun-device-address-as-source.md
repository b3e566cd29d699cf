# The client's own packets left from the device's address

**Found by** an independent test of the client.

**Symptom.** With `--tun`, STUN, ICE and TCP packets appeared on the physical link from `fd70:6672:6f73::1` or `172.29.254.1`, which identifies Pathfrost.
On dual-stack Wi-Fi it happened in 9 of 10 reconnections.

**Cause.** If an interface has a route but no usable address, Linux selects the source from another interface. The firewall accepted every marked packet, and so DHCP too.

**Fix.** The firewall rejects both sources on other interfaces, so a dial fails at once. It drops them again after rerouting and source NAT, which the output hook does not see.
XFRM policies refuse the same packets while the firewall is missing.

**Rejected designs.** A routing rule does not see a source that Linux selects after the route lookup. `use_oif_addrs_only` covers only IPv6, and must be set on each interface.

**Cost.** After the IPv4 address had been gone for 14 or 35 s, a stream resumed in 0.4 to 1.0 s instead of 0.2 to 0.4 s (8 outages each, on an overloaded machine).
The kernel makes an XFRM policy lookup for the host's traffic. In 11 transfers of 100 MiB for each build, the median download fell from 249 to 245 Mbit/s and the upload from 220 to 205, both within the earlier range. A host whose real address is 172.29.254.1 cannot connect,
nor can a DHCP client that sends through a UDP socket before the interface has an address. A kernel without XFRM has only the firewall.

**Test.** `TestTUNKeepsItsAddressesOffTheLink`.

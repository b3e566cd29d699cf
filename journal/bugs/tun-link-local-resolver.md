# No name resolved with a link-local name server

**Found by** an independent test of the TUN device.

**Symptom.** With `nameserver fe80::1%eth0` the client said "Connected." and every lookup failed.

**Cause.** The scope binds the socket to its interface, so no rule can lead it into the device.

**Fix.** Routing delivers such queries to the host itself, which also holds without the firewall, and the firewall redirects them to a port of the client. They go to their own source address, because a bound socket cannot reach `::1`. The same test's other two cases, a device that went down and a VPN's /1 routes, were fixed by [the two layers](../tun-layers.md).

**Test.** `TestTUNAnswersALinkLocalNameServer`.

# A route that was added under --tun lost its gateway

**Found by** an independent test of the clients.

**Symptom.** After 2 s without a carrier the DHCP client added the default route again, and the host had no network, even after Ctrl-C.

**Cause.** Linux checks a gateway with a rule lookup that names the interface. The rule for bound sockets sent it to a local route, so the gateway counted as the host's own address for the life of the route. For IPv6 the lookup failed.

**Fix.** Those rules name the protocols that need no privilege. The kernel's own lookup has none.

**Cost.** Seven rules for each interface and family, instead of one.

**Test.** `TestTUNLetsADHCPClientAddRoutes`.

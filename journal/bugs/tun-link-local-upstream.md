# A forwarder could not reach a link-local upstream under --tun

**Found by** an independent test of the TUN device.

**Symptom.** With dnsmasq on loopback and `server=fe80::1%eth0`, no name resolved, and the client connected only if the IPv4 router also answered DNS. Nothing leaked.

**Cause.** dnsmasq sends from a socket that is neither connected nor bound to the interface. After [the redirection](tun-link-local-resolver.md), Linux routes such a packet again with loopback as its interface, and found no route.

**Fix.** A local route on loopback delivers the query. We had rejected it because replies would have the wrong scope; the client now sends them with the scope of each interface that has the query's source address.
All these routes are local, so no packet can leave by them. For its own names the client also asks the link-local default routers, as it does the IPv4 router.

Asking those routers alone, and reading the server's address from the tracked connections, did not get the forwarder's own queries answered.

**Cost.** One more rule and route, and a listing of the interfaces for each such query. The client does not find a link-local upstream that is no router, unless a network manager lists it.

**Test.** `TestTUNAnswersALinkLocalQueryOfAnUnconnectedSocket`, `TestTUNAsksALinkLocalRouterForItsFronts`.

# `--tun` did not ask the routers of a multipath IPv6 route

**Found by** a code review.

**Symptom.** With a resolver on loopback and an IPv6 default route with two next hops, the client's query for its fronts had not reached the link-local router after 90 s.

**Cause.** `listNameServers` read only a route's own gateway, which a multipath route does not have.

**Fix.** It reads every next hop, as the rules for IPv4 gateways do.

**Test.** `TestTUNAsksTheRoutersOfAMultipathRouteForItsFronts`.

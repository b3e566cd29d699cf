# A dual-stack client without IPv4 UDP got only IPv4 relays

**Found by** an independent test of the core.

**Symptom.** Its streams broke, and it reported that UDP was blocked, beside 12 free relays that it could reach over IPv6.

**Cause.** Brokers use dual-stack relays last, and took the offer for IPv4-capable although no STUN server had answered.

**Fix.** For an offer with IPv6 and no IPv4 mapping, pairs over IPv6 precede others of equal penalty. Without any IPv4 candidate, IPv4 relays that must first send to the client are left out.
Penalties still come first, so that a client with blocked STUN and broken IPv6 reaches an open relay.

**Cost.** Dual-stack clients whose STUN is blocked take dual-stack relays first.

**Test.** `TestOfferWithoutAnIPv4MappingGetsARelayWithIPv6`.

# A change of an unused IPv6 route closed working IPv4 connections

**Found by** an independent tester of cases from public reports.

**Symptom.** The IPv6 default route came and went every 3 s, on an intact IPv4 link with a round trip of 800 ms. After a relay's loss a chat stalled for 34 to 65 s and a download for up to 110 s (3 of 3 runs), against 1.4 s without the fault.
No stream broke. It passed with a chat alone, and at 200 ms. With 0.3.2 a chat alone broke.

**Cause.** `identifyNetwork` compares both families. Any difference closes every connection to the fronts, and cancels the offers.

**Fix.** If the IPv6 route goes or returns beside an unchanged IPv4 address, a client closes only its IPv6 connections and drops its prepared offer. Its attempts go on.
A different IPv6 prefix still counts as a new network, since many networks hand out the same private IPv4 address. Relays are unchanged.

**Cost.** A move to a network with the same private address, where only one of the two has IPv6, is found by the silence of the old connections.

**Tests.** `TestNewIPv6RouteKeepsTheIPv4ConnectionToAFront` and `TestOnlyAnotherIPv6PrefixIsANewNetwork`.

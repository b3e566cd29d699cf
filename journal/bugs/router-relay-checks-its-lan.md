# A relay on a router sent a client's checks into its LAN

**Found by** an independent tester of the clients and connectors.

**Symptom.** The router's WAN address was in the provider's prefix, and its LAN had a delegated prefix from another /48. A client that listed a LAN device's
address made the relay send that device 37 to 40 UDP packets in 20 s, from inside the firewall (2 of 2).

**Cause.** The filter knew only the relay's candidates, which are the source addresses of the default routes.

**Fix.** A native relay lists its interfaces for each offer. It excludes the /48 of every IPv6 address, and every IPv4 subnet but that of a candidate, which has
the provider's other subscribers. The tester's script then counted 0 packets.

**Cost.** One listing of addresses for each offer. Where the system denies it, as Android does, the relay sends no first check over IPv6.
A page cannot list interfaces, so a browser on a host with a second prefix excludes only the prefixes of its candidates.

**Test.** `TestClientCannotAimChecksAtTheLANOfARouter`.

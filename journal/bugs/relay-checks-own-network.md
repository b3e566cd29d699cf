# A client could aim a relay's checks at the volunteer's network

**Found by** an independent test of relays.

**Symptom.** A device in the volunteer's global IPv6 /64 got 300 to 550 packets when a client offered its address. Ports below 1,024 of any host were open to the same.

**Cause.** The relay dropped only candidates in private ranges.

**Fix.** The relay gathers first, and then drops the candidates at its own IPv4 address, in the /48 of its own IPv6 addresses and on ports
below 1,024. A page may have IPv6 without learning its address, so a relay without an IPv6 candidate drops all of IPv6.

**Cost.** A client behind the relay's own NAT connects only if its checks reach the relay first.

**Test.** `TestClientCannotAimChecksAtTheRelaysNetworkOrSystemPorts`.

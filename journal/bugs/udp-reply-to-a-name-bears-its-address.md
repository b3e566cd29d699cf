# A UDP reply to a name bore its address

**Found by** an independent tester of the clients.

**Symptom.** An association sent to an address, then to a name of it, and to the address again before the name's reply. That reply bore the address, and the name's next datagram left from another port (2 of 2, with no fault).

**Cause.** A name shared the socket of its literal address while they were used in turn, and [moved when they overlapped](exit-udp-first-peer-lost-port.md).

**Fix.** Two peers never share a socket for one target. Each keeps its port, and each reply has one possible sender. The code that tracked awaited replies is gone.

**Options.** Moving the later sender changes the port of an established peer, which was the earlier bug. While a socket is shared, any late or unsolicited datagram can get the wrong label, so no rule for moving is right.

**Test.** `TestNameKeepsItsReplyAndPortWhenItsAddressIsUsedMeanwhile` replaces the test that required sharing. `TestUDPSocketKeepsItsAddressAcrossRelays` now compares each destination with itself.

**Cost.** A name that is used after its address sees another source port, as an address after its name already did.

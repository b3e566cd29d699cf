# A direct route outlived its entry, or skipped its address check

**Found by** an independent tester of direct routes. Each case repeated in 3 of 3 runs.

**Symptom.** After a site was removed from the list, its datagrams still arrived directly, and the application's went on through the exit, which links both addresses.
After `local` was removed, TCP and UDP to a listed name with a private address went on. With one free descriptor, 2 to 5 of about 1,300 attempts for a listed name reached the computer's own public address.

**Cause.** A new list rechecked only TCP, and only the name. The error of `net.InterfaceAddrs` was ignored, for the sake of Android.

**Fix.** One rule, for the name and the address, is applied after a dial, to each datagram in either direction, and to everything open when the list changes. A flow with a denied peer ends.
Its datagrams never move into the tunnel: a SOCKS5 association ends, and the device refuses them for two minutes. Any error but a denied permission refuses the address.

**Options.** Only dropping the peer's datagrams would leave an association silent for good. Keeping the last list of own addresses would miss a new one for as long as descriptors are short.

**Test.** `TestRemovedRouteEndsItsAssociation`, `TestRemovedAddressEndsTheConnectionsOfAName`, `TestFlowOfARemovedRouteStaysOutOfTheTunnel`, `TestUnknownOwnAddressesRefuseAName`.

**Cost.** The association's other destinations end with it.

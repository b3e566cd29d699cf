# Users reached nodes' link and metrics ports through the exit

**Found by** independent tests of the bridge and the core.

**Symptom.** Link ports connected on a probe's second address, on another bridge's exit address and on 127.0.0.1, and the metrics port on
127.0.0.2. With one silent name server, all ports of the other nodes connected. After EMFILE, the bridge's own addresses did for a minute.

**Cause.** Nodes listen for links on all their addresses, but the policy knew only those in the manifest. Their names got 3 s, less than the
resolver needs to reach its second server. A failed listing of the interfaces replaced the list with an empty one.

**Fix.** TCP to a link port is denied at every address, and a wildcard or loopback listener's port on all of loopback. Names are resolved
beside the other work with 20 s, retried after 2 s, and logged if they fail. A failure removes no address, and a node that cannot list its
interfaces does not start. Listing every node's addresses in the manifest was rejected: it changes a stored format, and misses an address
that is added on a host.

**Cost.** Users cannot reach other hosts on the number of a link port. Ports below 1024 are exempt, so that a link on 443 does not block the
web.

**Test.** `TestPrivatePortsAreDeniedOnUnlistedAddresses`, `TestOwnPortsStayDeniedWhenInterfacesCannotBeListed`,
`TestNodeAddressesAreDeniedAfterSlowOrFailedLookups`.

# With `--tun`, dhcpcd could not renew its lease

**Found by** an independent test of [the fix for the device's address](tun-device-address-as-source.md), which caused it.

**Symptom.** None of dhcpcd's renewals reached the server. Before that fix they did, but from the device's address.

**Cause.** A raw socket's route lookup has no ports, so it misses the rule for DHCP and selects the device's address.

**Fix.** The firewall gives such a request the interface's address, and keeps that address on the reply.
Leaving replies untracked did the latter too, but a host's own stateful firewall then dropped them.

**Cost.** `--tun` needs nftables' `masquerade`.

**Test.** `TestTUNLetsARawSocketRenewADHCPLease`, `TestTUNLetsADHCPReplyPassAStatefulFirewall` (tag `lab`).

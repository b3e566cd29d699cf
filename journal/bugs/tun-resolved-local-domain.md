# A domain with a name server on the host also went to the exit

**Found by** an independent test of the client, before the change was released.

**Symptom.** Under `--tun`, with a domain that systemd-resolved routes to a local dnsmasq, 49 of 50 lookups gave the public address, and private names reached the exit.

**Cause.** The fix in [tun-resolved-search-domain.md](tun-resolved-search-domain.md) gave the device every domain of the host, so both servers were asked. Only the exit's answer was cached.

**Fix.** The device takes a domain only from an interface, or from the global settings, with a server on another host. The test's script now gives 50 of 50 local answers,
for a server on loopback and for one on a local bridge. A first test compared only the answers and passed without the fix, so it also counts queries at the public server.

**Cost.** A domain that has both a local and a remote server still goes to the exit too.

**Test.** `TestTUNLeavesADomainToItsServerOnTheHost` (tag `lab`), `TestDeviceTakesNoDomainWhoseServersAreOnTheHost`.

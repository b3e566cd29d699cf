# With systemd-resolved, names below the network's search domain failed or were forged

**Found by** an independent test of the client.

**Symptom.** Under `--tun`, a name below the domain of the DHCP lease failed after 20 s. One that was resolved before the start kept the local network's forged answer.

**Cause.** systemd-resolved asks only the interfaces with the longest matching domain, and the device had only the root. The other interface's queries are blocked, but its cache still answers.

**Fix.** The device gets up to 255 domains of the host, [those with a remote server](tun-resolved-local-domain.md), as routing domains, and the caches are flushed first. The list comes from the service's own properties on the bus, which cannot fail on an interface that has just vanished.

**Cost.** A new domain can fail for up to 15 s. The exit sees names below the search domain, as it does without systemd-resolved.

**Missing names.** A name below that domain that does not exist still got no answer. `dns_query_ready` in systemd-resolved takes the first success, and otherwise the failure of the last interface in its list.
It reports the blocked interface's failure by silence. Removing that interface's domains would need them restored, also after a crash.
A DNS query that is bound to an interface is now routed to this host and redirected to the client, as those for link-local servers were. Both interfaces then get the exit's answer.
The IPv4 route needs a source address: Linux otherwise takes the server's, and refuses to send from it.

**Test.** `TestTUNResolvesNamesBelowTheNetworksSearchDomain`, `TestTUNReportsAMissingNameBelowTheSearchDomain`.

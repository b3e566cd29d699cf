# With systemd-resolved, names below the network's search domain failed or were forged

**Found by** an independent tester of the client.

**Symptom.** Under `--tun`, a name below the domain of the DHCP lease failed after 20 s. One that was resolved before the start kept the local network's forged answer.

**Cause.** systemd-resolved asks only the interfaces with the longest matching domain, and the device had only the root. The other interface's queries are blocked, but its cache still answers.

**Fix.** The device gets up to 255 domains of the host, [those with a remote server](tun-resolved-local-domain.md), as routing domains, and the caches are flushed first. The list comes from the service's own properties on the bus, which cannot fail on an interface that has just vanished.

**Cost.** A new domain can fail for up to 15 s. The exit sees names below the search domain, as it does without systemd-resolved.

**Open.** A name below that domain that does not exist can still get no answer instead of NXDOMAIN. The blocked interface fails within milliseconds, and its failure probably replaces the device's.
Removing the other interfaces' domains was not tried: they would have to be restored, also after a crash.

**Test.** `TestTUNResolvesNamesBelowTheNetworksSearchDomain`. `TestTUNReportsAMissingNameBelowTheSearchDomain` may fail.

# With the routing rules alone, a socket with `SO_DONTROUTE` reached the local network

**Found by** an independent test of the TUN device.

**Symptom.** After a crash and a flush of the firewall, an unprivileged program with that option got a page from the router. The firewall blocked it.

**Cause.** Its IPv4 lookup has link scope, and so skipped the blocking route.

**Fix.** The blocking route has link scope.

**Test.** `TestTUNRulesAloneBlockASocketWithDontRoute`.

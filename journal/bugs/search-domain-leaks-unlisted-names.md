# A listed search domain took unlisted names out of the tunnel

**Found by** an independent tester of direct routes.

**Symptom.** Under `--tun`, with `.ir` listed and `search isp.ir`, the provider's name server got `www.blocked.example.isp.ir`. With a wildcard in that domain the request
and its cookies went there directly. It took a restart during an outage (5 of 5), a local ad blocker (3 of 3), `ndots:2` (3 of 3), or a name of one label (4 of 4).

**Cause.** The only guard was that this process had already seen the bare name. Queries of an iterating resolver were not recorded at all.

**Fix.** On Linux the client reads the search domains for each such query, from resolv.conf, systemd-resolved, NetworkManager and the host name. A name below one is direct only if
an entry below that domain covers it, or if the domain is an entry and the name has one further label. If a file cannot be read, the name stays in the tunnel.
No such name gets an optimistic placeholder either, since the resolver must see it fail. The table of bare names now takes every query.

**Options.** Allowing every name once the search domain is itself an entry leaks again with public lists, which have the providers' domains. Allowing none breaks `nas.home.lan`.

**Test.** `TestNameBelowASearchDomainNeedsItsOwnEntry`.

**Cost.** `www.isp.ir` needs the entry `isp.ir` on that provider's network. If the search domain is an entry, a mistyped name of one label still reaches it.

# The client took its own placeholders for addresses

**Found by** independent testers of direct routes and of the connectors.

**Symptom.** With dnsmasq on loopback, one lost DNS packet or an answer after 1.3 s made a listed site unreachable (5 of 5 connections, in 5 runs). With `optimistic_connect` the client
never connected, and logged a sign of DNS poisoning (3 of 3). The proxy refused every placeholder, so `curl --socks5` and SOCKS4 reached no listed site, and with `optimistic_connect` none at all (3 of 3).

**Cause.** After 1 s the client's own lookup asked the local forwarder, whose query entered the device and got a placeholder. Only the device had the table of placeholders.

**Fix.** The client's lookup ignores a placeholder, and asks its servers in turn until its deadline, where it asked each once. It takes the forwarder's empty answer only after asking the upstream servers twice.
The table belongs to the router of direct routes, which translates for the proxy's dials and associations.

**Options.** The device cannot withhold the placeholder: the forwarder's query for the client looks like one for an application. Never asking the forwarder would lose the names that only it knows.

**Test.** `TestOwnLookupTakesNoPlaceholderFromALocalForwarder`, `TestProxyTakesThePlaceholdersOfTheDevice`.

**Cost.** Under `--tun`, each reply of a SOCKS5 association is copied once more. A lookup over TCP through a local forwarder can still get a placeholder, and then fails.

# Behind an iterating resolver, listed domains stay in the tunnel

**Open.** Found by an independent tester of direct routes.

**Symptom.** Under `--tun`, with an iterating Unbound on the host, a listed site saw the exit's address (3 of 3). Nothing leaks.

**Cause.** Such a resolver's queries go to the zone's own servers, so the application gets the real address, and a domain covers only its placeholder.

**Options,** none of them built:

- Answer its query with a placeholder, in the name of the zone's server. A resolver that validates, as Debian's Unbound does, would reject that in a signed zone, and the site would not open at all.
  The device cannot tell from a query whether the zone is signed. `dig +norecurse` would also get a false answer.
- Make the addresses of forwarded answers direct. Another name on the same server, or any address that the zone's owner chooses, would then leave the tunnel.

**Workaround.** List the site's addresses, or use the proxy with `socks5h`.

**Test.** `TestIteratingResolverGetsThePlaceholderOfAListedName`, marked as expected to fail.

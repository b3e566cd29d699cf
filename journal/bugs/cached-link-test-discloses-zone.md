# An ordinary outage showed the gateway's zone to the provider

**Found by** an independent tester of other people's servers.

**Symptom.** Behind dnsmasq, a link that dropped for 9 to 14 s made the client send 21 to 48 plain TXT queries under the gateway's zone, with no front blocked
(15 of 15 outages; 0 of 10 without the cache). That burst identifies the user.

**Cause.** An answer for `ipv4only.arpa` counted as proof that the link works. It has a long TTL, so a forwarder on the user's side of the outage gave it.

**Fix.** The link test asks for a new name of 10 to 16 random letters in `.com`, with a final dot, so that no search domain of the router is tried.

**Options.** A random label below `ipv4only.arpa` would mark the user by itself. A single label, as Chromium's probes had, is answered by dnsmasq's `domain-needed`
and by systemd-resolved. A random name below an advertising or CDN domain is common, but ad blockers answer the former, and a censor can drop either.
A validating cache cannot deny a new name in `.com`, which is signed with opt-out.

**Test.** `TestOutageBehindACachingRouterCausesNoPlainDNS`.

**Cost.** The test takes a recursion to `.com` in place of a cached answer. While the fronts are slow or unreachable, the provider sees a lookup of a random name.

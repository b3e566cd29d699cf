# The exit's cache, addresses and canaries

## DNS cache

50 streams to one name made 100 queries. Go's resolver returns no TTL.

| Option | Verdict |
|---|---|
| A fixed lifetime | Wrong for a CDN's 20 s records, wasteful for the rest |
| A DNS library with its own client | Loses the hosts file, the options of resolv.conf and the order of RFC 6724 |
| Go's resolver, with a connection that reads the responses in passing | Chosen. The TTL can only come out too small |

50 simultaneous streams now make as many queries as one. If one of the two queries fails, Go's resolver returns the other's
addresses as a success. Caching that for its TTL would hide an IP version for minutes, so such a result is kept for 5 s.

A cache for each session would not show users each other's lookups, but would only help a user who repeats a name. The
shared one was chosen, its lifetime capped at five minutes, and the side channel is in the security page.

## Addresses

The index of the session modulo the pool would move most sessions when one address fails. Rendezvous hashing moves only
that address's sessions, and gives each session an order in which to try the others when ports run out. The kernel reports
a lack of ports and a missing IP version with the same error, so a route lookup tells them apart.

## Canaries

Users' failures are free to observe, but a user can cause any number of them. The operator's canaries cannot be staged.
They are dialed from each exit address, since providers block single addresses, and bypass the cache, so that dead name
servers count. Two attempts of 4 s every 5 s keep one lost SYN from moving a node's users.

With two bridges and the owner's exit traffic dropped, a user's requests worked again after 12.6 s in each of three runs.

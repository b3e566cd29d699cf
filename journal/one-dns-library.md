# One DNS library

**Problem.** The gateway uses `github.com/miekg/dns`. The exit, the TUN device and the lab used `x/net/dns/dnsmessage`, with two workarounds: the exit found the name servers by a lookup
of a placeholder name whose dials it intercepted, and a walker over raw messages hid the dots inside labels, which that package refuses.

| Option | Result |
|---|---|
| Keep both | Two parsers for peers' bytes, and both workarounds |
| `dnsmessage` everywhere | No connection framing, no reader of `resolv.conf`, and no dots in labels |
| **`miekg/dns` everywhere** | Chosen. Both workarounds and the exit's TCP framing are gone |

The wire format is unchanged, so a lookup's destination still has a substitute for such dots. Only the targets of MX and SRV records are now swapped, after parsing.
A differential fuzzer compared the old and new package on 123,000 names, in all four pairs of client and exit, and found no difference in a destination or a response.

**Costs.** The option `rotate` of `resolv.conf` no longer applies. The library is lenient where the old one was strict: it accepts a question that ends early and a record without data,
so the callers refuse both. It also parses every record type, so a malformed record in any section now fails the response.

Go's own resolver remains for the hosts file, and for a client's lookups through the system.

# Direct routes

**Problem.** A domestic site that refuses foreign addresses needed the tunnel stopped, and `--tun` cut off the local network. One of five cases worked in a first study:
a phone on the proxy, and neither a domestic site by proxy or TUN, a local device under TUN, nor a phone under TUN. The last is [sharing](sharing.md).

| Under `--tun` | Result |
|---|---|
| Routing rules and an nftables set for each range | Not built. Each layer of the kill switch would get exceptions that outlive a crash, and `mobile` could not use them |
| Add the addresses of a listed name's DNS answers to that set | Not built. Every other name on a CDN's address would go direct |
| Read the name from the TLS hello | Not built. It misses other protocols and ECH, and must accept a connection before it dials |
| **All packets enter the device, and the client dials** | Chosen. The firewall is unchanged. A listed name gets a placeholder address of its own |

The cost is that direct traffic passes the user-space stack, and has no ICMP, multicast or incoming connections.

**Placeholders** come from 240.0.0.0/4. 198.18.0.0/15, which other tunnels use, is the lab's Internet. They are random: with a counter, an address that an application
kept across a restart would lead to another name, perhaps on a direct route.

**Search domains.** The first version leaked. When a lookup fails or times out, glibc appends the network's search domain. With `.ir` listed and a provider's `isp.ir` from DHCP,
`blocked.example.isp.ir` got a placeholder, and was then looked up directly. A name that extends a recent unlisted one now stays in the tunnel. Reading `resolv.conf` instead would not work on a phone.

**A name never matches a range.** That would need a lookup. Outside the tunnel it leaks the name, and inside it costs a round trip and returns the address for the exit's country.
Behind TUN the application has already made that lookup, so a range covers it.

**`local` is the interfaces' private subnets,** and not all private ranges. A provider's or a censor's servers use those too, and a site could make a browser contact one.

**A listed name must resolve to a public address,** or to a listed one. The first version dialed any result. With `.ir` listed, any such site could then name 127.0.0.1
and reach this computer's services, while the browser saw only a proxy or a placeholder.

**Ports 53 and 853 are never direct.** A list with `local` or a country's ranges contains the network's resolver, which would learn every name.

**Lists.** A line has one entry, and a bare word is an error. If spaces separated entries and `ir` needed no dot, a heading such as "Sites in Iran" would send all of `.in` direct,
and a hosts file of blocked advertisers would be accepted. Skipping bad lines would be safe too, but the user would not learn why a bank still refuses.

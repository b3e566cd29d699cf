# The whole device: TUN, DNS and UDP

## Stack

gVisor's network stack with wireguard-go's TUN package. The newest gVisor needs a newer Go, so the version is the one that
wireguard-go requires. The link endpoint writes straight to the device, where gVisor's channel endpoint drops packets when
its queue is full. The MTU stays at 1,500, since the stack was not the limit in any measurement.

UDP does not use gVisor's forwarder, which makes an endpoint for each pair of addresses. One flow for each application
socket keeps one source port for all destinations, which hole punching needs.

## DNS

| Option | Why not |
|---|---|
| Tunnel each query to the server that it names | That is often the router, or the censor's resolver, which would lie and learn the names |
| Send them to a public resolver | A third party in every deployment, and a lost datagram costs the 5 s of a stub resolver's timeout |
| Invent an address for each name, and map it back | Saves a round trip, but applications keep those addresses across a restart, and it answers no MX or SRV query |
| **The exit's resolver, with the question as a stream's destination** | Chosen: one round trip, recovered from loss, shares the exit's cache, and works with an upstream proxy |

Because port 53 of every address is answered, `/etc/resolv.conf` needs no change, and there is nothing to restore after a
crash. systemd-resolved is the exception: it binds its queries to an interface, so the device gets a name server of its own.
That was tried once by hand with systemd 252, including a crash and a restart, and leaked nothing. It showed one more
fault: without an OPT record in the response, resolved repeated its first query without EDNS.

## Blocking

Routing alone cannot block. The device's routes vanish with a crashed process, and a socket that is bound to an interface
ignores them. So an nftables table refuses every unmarked packet, and outlives the process. It is a text file given to
`nft`, because rules that decide whether people are exposed should be readable.

**Wrong guess: the local network needs no route.** The first rules sent every unmarked packet into the device. Everything
passed for about five seconds, and then nothing came back. With strict reverse-path filtering the kernel checks ARP requests
against the routing rules too, found the router behind the device, and stopped answering it. It looked like a fault of the
restart, which happened to be the next step of the test. Local routes now stay in force, the firewall refuses their packets,
and a separate rule takes port 53.

## UDP at the exit

A fixed packet limit for each destination would cap video. A reply instead gives consent for 30 s, as in RFC 7675, and only
datagrams without it are limited. A limit for the whole node alone would let one user lock others out of a popular site,
and one for each session alone would grow with the number of sessions, so there are both. About 25 sessions can still use
up the node's allowance for one host, which then delays others' first datagrams to it.

Refusing port 123 outright would stop a tunneled device from setting its clock, so NTP's ordinary request passes.

## Measurements on a busy host

The host was shared, and rarely below 80% CPU. Four runs of 24 silent relay losses gave the same medians to within 20 ms.
Their worst samples from the user were 0.58, 0.34, 2.94 and 0.34 s. The first and third came from runs in which the host
reached 99% CPU, and in the third it was stalled by another program's memory use; they were not investigated further. One
download without a relay limit failed outright during the same stall.

Without a relay limit and at 170 ms, TUN had 95%, 79% and 94% of the SOCKS rate in three runs, each the median of five.

Changing the link's round trip from 12 to 170 ms under a live session slowed both SOCKS and TUN to between 11 and
26 Mbit/s for about 50 s in two early runs. That is the session's congestion control, not the device.

## Phones

With a memory limit of 16 MiB for the Go runtime and 128 KiB for each TCP buffer, the first measurement was far below 30 MB,
so nothing was tuned.

## Windows

Under Wine 8 no program built with Go 1.26 starts, because `bcryptprimitives.dll` is missing, and none can open a UDP socket,
because `SIO_UDP_NETRESET` fails. With a three-line stand-in for the first, and a build whose standard library ignores the
second, the program took a link through the page's API, connected, carried a download with the right hash, passed the
diagnosis, found its running instance and stopped. Neither change is in the product.

# A missing ARP reply reveals the device's address

**Found** while testing the fix of [ARP replies](tun-answers-arp.md).

**Symptom.** A neighbour asks for the host's real address, with `172.29.254.1` as the sender. A host with `--tun` answers 0 of 3 requests, also after a crash. Without `--tun` it answers all.

**Cause.** Linux discards ARP requests from its own addresses, and the device's address is a constant.

**Limit.** Four changes were tried by hand, in a namespace with the device's address and one of its routing rules, at each value of `rp_filter` for the first three. Each leaves a way to detect the host.

| Change | Result |
|---|---|
| `accept_local` | No reply under strict filtering. The host also answers a request that claims its own address, which other hosts ignore |
| No local route for the address | No reply under strict filtering, and no program can bind to the address |
| nftables replaces the sender, and restores it in the reply | The request is answered, but one from the substitute address gets a reply that names `172.29.254.1` |
| A random /30 of 172.16.0.0/12 | A neighbour tried all of them in 5 s. Only the right one got no reply, and 16 at the end, when the neighbour table was full |

A program could send the missing reply itself, but not after a crash, when the address remains.

Two more designs were considered, and not built. A rule before the `local` table could hide the address from ARP's lookup, but rule 0 of the whole host would have to move, and stay moved after a crash.
A network namespace for the physical interface takes that interface from NetworkManager. Every design in which applications have a local address in the link's namespace leaves one sender unanswered, or one answer wrong.

**Test.** `TestTUNAnswersARPFromEverySender` is expected to fail.

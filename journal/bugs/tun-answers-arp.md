# A host with `--tun` answered ARP for the device's address

**Found by** an independent test of the client (ARP), and a search for the same mistake (IPv6).

**Symptom.** 3 of 3 ARP requests for `172.29.254.1` got a reply, also after a crash, so one broadcast listed a network's `--tun` users.
A neighbour solicitation for the link-local address was answered if its destination was `fd70:6672:6f73::1`.

**Cause.** Linux accepts packets for any local address on any interface, and an `inet` table does not see ARP.

**Fix.** The firewall drops packets to both addresses from other interfaces, and a table of the `arp` family drops ARP from the IPv4 address.
If nft refuses that table, the client starts without it. While the firewall is missing, `arp_ignore` and an XFRM policy prevent the replies.

**Open.** [A forged sender](tun-forged-arp-sender.md) still detects the address.

**Cost.** With `arp_ignore`, no interface answers ARP for another interface's address. The `reset-tun` of 0.3.0 does not remove the new settings.

**Faults of the first fix,** which its independent test found. A host whose address is on another interface than its link could not connect, so there only the firewall drops the replies.
With a read-only `/proc/sys`, `reset-tun` failed to restore a value that had never been set.

**Test.** `TestTUNKeepsItsAddressesOffTheLink`, `TestTUNAnswersARPForTheSourceOfAnUnnumberedRoute`, `TestResetTUNSucceedsAfterAStartWithReadOnlySysctls`.

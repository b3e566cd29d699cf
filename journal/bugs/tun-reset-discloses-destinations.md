# Opening the network disclosed tunneled IPv6 destinations

**Found by** an independent test of `--tun` (TCP), and a code review (UDP).

**Symptom.** After a crash, `reset-tun` sent a cleartext reset from `fd70:6672:6f73::1` to each tunneled IPv6 destination: 5 of 5 connections in each of 4 runs.
Connected UDP sockets went on sending from that address, which identifies Pathfrost.

**Cause.** An IPv6 socket sends even after its address is gone. `ResetHost` aborted TCP sockets only after it had opened the network, and UDP sockets never.

**Fix.** It aborts TCP sockets and IPv6 UDP sockets before it removes the routing rules, and again before it removes the firewall.

A socket that was bound to the address keeps it after an abort. `ResetHost` therefore copies the descriptor of each such UDP socket with `pidfd_getfd` and shuts down its
sending side. Routing rule 5096 refuses the address meanwhile. If any socket could still send from it, or the kernel cannot list sockets,
that rule stays, with one in the firewall for multicast.

**Rejected or failed.**

- A rule that always stays: Ctrl-C promises to leave the network as it was, and a browser with WebRTC has such sockets in plain use.
- A shutdown of every kind of socket: a raw socket still sent.
- A random address: it would not name Pathfrost, but would still show a tunnel and its destinations.

**Older kernels.** Linux lists a bound, unconnected TCP socket only from 6.8. `ResetHost` tests that with a socket of its own. Without the list it copies each process's IPv6 TCP sockets
and reads their addresses, and keeps the rule if it cannot. Keeping the rule on every such kernel was rejected: Debian 12 would always keep a trace.
The search is tested on a newer kernel (`TestBoundSocketIsFoundWithoutTheKernelsList`). No older kernel was run, nor one without `CONFIG_INET_DIAG_DESTROY`.

**Cost.** A connected IPv6 UDP socket gets an error at the stop. The abort disconnects it, so a program that names the destination in each send goes on from the host's address,
as one with an unconnected socket does. An independent test found that the first fix did this to IPv4 sockets too, which could send nothing before. Those are now left alone.
A bound UDP socket gets `EPIPE` for good, also after a new start. Where the rule stays, the stop takes 2 s longer, and the rule is a trace on the host until a reboot or a later `reset-tun`.

**Test.** `TestStopKeepsAnIPv4FlowOffTheHostsAddress`, `TestResetTUNSendsNothingToAnIPv6Destination` and `TestBoundSocketSendsNothingAfterResetTUN`.

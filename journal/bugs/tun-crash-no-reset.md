# Connections got no reset after a crash of --tun

**Found by** an independent test of the TUN device.

**Symptom.** Sends succeeded, and reads blocked, for 15 minutes.

**Cause.** The device's address went with the process. The route lookup then failed, which TCP takes for a soft error, so no packet reached the firewall's reset.

**Fix.** A second, persistent device holds the addresses and a route, and takes no packets. A route to loopback was rejected: without the firewall it would connect applications to the host's own servers. `reset-tun` and Ctrl-C abort the sockets that still have those addresses.

**Cost.** One more interface. A kernel without `CONFIG_INET_DIAG_DESTROY` cannot abort a connection that stayed idle until `reset-tun`; it then times out.

**Test.** `TestTUNResetsConnectionsAfterACrash`.

**A second case.** With `ignore_routes_with_linkdown` set, the kernel skipped the second device, because a TUN device has no carrier without a process. On such a host it is now an `ifb` device,
which has a carrier and drops every packet. The client replaces the device within 15 s if the setting changes. Other hosts keep the TUN device, because a kernel may lack `ifb`,
and loading it can add the interfaces `ifb0` and `ifb1`. Without the module, sends still succeed until the client or `reset-tun` runs. The test is `TestTUNResetsConnectionsAfterACrashIfRoutesNeedACarrier`.

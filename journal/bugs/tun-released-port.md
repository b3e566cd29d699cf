# A port that the client had released bypassed the tunnel

**Found by** an independent test of the TUN device.

**Symptom.** An application that bound such a port and sent to the same server went out directly, and learned the user's public address.

**Cause.** The firewall marked every packet of a tracked connection that the client had marked. The entry outlives the socket.

**Fix.** Tracking marks only outgoing TCP segments other than a SYN, which the kernel sends for closed sockets. UDP needs the socket's own mark.

**Test.** `TestTUNGivesNoBypassWithAReleasedPort`.

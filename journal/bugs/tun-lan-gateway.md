# Other devices could use the tunnel

**Found by** an independent test of the TUN device.

**Symptom.** With forwarding on, a neighbour that took the host as its gateway downloaded through the user's session.

**Cause.** The forward chain admitted the device for the sake of containers, which the manual says are cut off.

**Fix.** Neither the firewall nor the routing rules forward anything. One inverted rule, `not iif lo`, was tried first. Reading showed that the kernel's own IPv6 lookups have no incoming interface and would match it, so each interface has a rule.

**Cost.** Containers, which worked by accident, have no network while the client runs.

**Test.** `TestTUNAdmitsNothingFromOutside`.

# Ctrl-C hung while a program sent fragmented IPv6 datagrams

**Found by** a check of the [fix for bound sockets](tun-reset-discloses-destinations.md), whose program sent datagrams of 3,000 bytes.

**Symptom.** The client did not exit, and the network stayed blocked: in 3 of 7 stops before that fix, and 2 of 16 after it.

**Cause.** The stop closed the stack, to reset the last connections, while the device was still being read. gVisor's closed reassembler returns from a fragment with its mutex locked.

**Fix.** The stop resets those connections itself, and closes the stack only after the reader has ended.

**Test.** `TestStopEndsWhileIPv6FragmentsArrive`.

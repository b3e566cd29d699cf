# A connect hung when the kernel reused a source port

**Found by** an independent test of the TUN device.

**Symptom.** 15 of 1,000 connects took 3 to 70 s if the server closed first.

**Cause.** The user-space stack stayed in TIME-WAIT for 60 s, while the host's port was free at once. gVisor gives a SYN in that state only to a listener, and a forwarder has none.

**Fix.** The stack has no TIME-WAIT. No old segment can be under way between it and the local kernel.

**Test.** `TestTUNAcceptsASourcePortAgainAtOnce`.

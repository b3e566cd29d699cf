# A network change during an outage lost the NAT64 prefix for a minute

**Found by** an independent test of the Go API.

**Symptom.** On an IPv6-only host, `NotifyNetworkChange` at the start of an outage of 37-42 s broke the session, although the network was back for 20
s.

**Cause.** A network change dropped the prefix, and a lookup that timed out counted as the answer that there is no NAT64, for 30 s. The third lookup
came at 60 s.

**Fix.** Only an answer replaces the prefix. Until then sockets use the previous one, or the well-known prefix, and each new socket repeats the
lookup, at most every 2 s. The name is also looked up with port 9 instead of 0, which BSD kernels refuse in `connect`; that was not run on iOS.

**Test.** `TestFailedNAT64LookupKeepsAPrefixAndIsRepeated`.

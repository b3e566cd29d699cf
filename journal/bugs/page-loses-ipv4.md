# A dual-stack page stopped serving IPv4 clients

**Found by** an independent test of the volunteer page.

**Symptom.** After one gathering without an IPv4 candidate, the page told the broker that it was IPv6-only, for good, and showed "Ready to help".
Three seconds of loss caused it, and so did a client that was nearer than the STUN server, or a draw of three IPv6 servers.

**Cause.** Each gathering waited only for the families of the one before, so none could correct it.

**Fix.** A gathering always waits for a family of the offer, and a measurement ignores the history. A timeout no longer makes a page that had
IPv4 IPv6-only. Counting three misses alone was rejected: an outage of 30 s causes more, and the retests' backoff then outlasts a session.
The offer's candidates are added after gathering, since Chromium stops gathering at the first working pair. Each draw of servers has both families.

**Cost.** A page's first check leaves one STUN round trip later, as a native relay's does.

**Test.** The tests of `internal/relay/gather`, and `TestRelayThatBecomesIPv6OnlyMeasuresAgain`.

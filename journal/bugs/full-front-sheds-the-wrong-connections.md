# A full front multiplied handshakes, and closed its own CDN

**Found by** a code review, and shown by two independent testers.

**Symptom.** After a peak of 10 s above 80% of `max_connections`, a front took 190 connections a second without end, and refused new users.
At a full origin, idle visitors pushed the CDN from 73 connections to 2-10, and chats stalled for 64 s.

**Cause.** Above 80% each reply to an offer sent GOAWAY. The standby's held requests kept the old connection open while the client dialed another, so closing raised the count.
The limiter evicted the newest connection of a large prefix before any idle one, and did not know which connections are a proxy's.

**Fix.** A reply closes its connection only if no other request is in progress. The limiter evicts idle visitors, then large prefixes, then idle proxies, and a proxy's connections do not make its prefix large.

**Not done.** `max_carriers` still assumes a size for each carrier instead of asking the memory budget. A test at the documented size showed no eviction from that.

**Tests.** `TestLastResponseClosesOnlyAnHTTP2ConnectionWithoutOtherRequests`, which replaces one that expected the GOAWAY, and `TestFullServerEvictsIdleVisitorsThenLargePrefixesThenIdleProxies`.

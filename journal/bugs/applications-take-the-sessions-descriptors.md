# Applications' connections took the descriptors that the session needs

**Found by** independent testers of the connectors and of cases from public reports.

**Symptom.** With `ulimit -n 1024` a program opened 1,100 connections. When the relays left and the front restarted, the client got no socket, and a chat was reset after 64 s beside three free relays (3 of 3 runs).
Opens that waited during an outage did the same (5 of 7). The advice was to check the firewall.

**Cause.** Each listener admitted 2,048 connections whatever the limit, and retried `accept` every 100 ms, so it took each descriptor that a lost carrier freed.

**Fix.** A socket that serves an application is closed if it gets one of the highest 256 descriptors, or of the highest third of a smaller limit. The kernel assigns the lowest free one, so this bounds
the proxy's and sharing's listeners, UDP associations and direct routes together. The proxy logs the limit once a minute while it refuses.

**Rejected.** One counted budget, as the bridge has. It would pass through four packages, and miss the descriptors that an embedding program holds. A limit for each listener would not bound their sum.

A direct route's dial returns a duplicate of its descriptor, so a check at its creation is not enough: 109 connections then left 1 of 120.

**Cost.** At a limit of 1,024, applications get about 750 connections, and not about 1,000. Further ones are reset, where they used to wait without a reply.

**Wrong guess.** Direct routes' name lookups were left out as short-lived. An independent tester of this fix ran 700 connections to listed names with a silent name server, and all 1,024 descriptors were open at times. They are now checked too, except where the system's own resolver makes them (macOS).

**Test.** `TestConnectionsAndAssociationsLeaveDescriptorsToTheTunnel`, `TestDirectConnectionsLeaveDescriptorsToTheTunnel`, `TestLookupsLeaveDescriptorsToTheTunnel`.

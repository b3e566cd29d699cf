# Poll freshness without wall clocks

**Problem.** No relay may be handed out on a poll older than 30 s, even if the poll sat in a front or in the socket buffer
of a paused node. Each poll echoes a timestamp from the previous reply, but that reply usually came from another node, and
the fault scenarios step wall clocks.

| Option | Why not |
|---|---|
| Arrival time | A node paused for 45 s reads its buffered polls as new. |
| Wall-clock timestamps and a bound on skew | A node whose clock steps back sees old polls as fresh, and one that steps forward rejects every poll from its peers' replies. |
| Accept only the node's own timestamps | Two polls in three would bounce, and one relay behind a round-robin front could bounce forever. |
| **Monotonic clocks, with offsets from heartbeats** | Chosen. |

A timestamp is a boot ID and a monotonic reading. A heartbeat echoes the receiver's last reading, so the peer read its own
clock after a known local instant. That gives an offset that can only overstate a poll's age. The obvious estimate, arrival
time minus the peer's reading, is unsafe: a heartbeat delayed for 45 s would make every timestamp look 45 s younger.

Offsets outlive the link by an hour, less 200 ppm, so a crash or a partition costs nothing. Only a node that starts inside a
partition knows no peer's clock. The credential therefore keeps readings from the last three distinct nodes.

The limit at the broker is 25 s, which leaves 5 s for the reply. A suspended virtual machine whose monotonic clock stops is
not detected at the broker; the relay's own 30 s check covers it.

The same credential carries the relay's key, class and site, so no node stores a registration. A match ID is one AES block
holding the relay, a tag of the client's prefix and both classes, so any node can attribute an answer or an outcome.

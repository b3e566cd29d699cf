# A new connection waited over 10 s for an owner that dropped large packets

**Found by** an independent test, as a suspicion. It was then reproduced on real processes.

**Symptom.** A bridge's link dropped packets of over 700 bytes. New connections moved to another bridge after up to 11.9 s in one run and 16.3 s in another, against the promised 10.

**Cause.** The relays did not leave that bridge, and the client blames an owner only once it fails through another node. So the open waited for a further match, which is requested after 10 s.
By reading, the relay's direction of the WebSocket stalls behind a large segment, while the bridge's small datagrams still arrive and count as signs of life.

**Fix.** If an open waits and the session has had no path for 5 s, the client has one relay dial another node, whatever the present one delivers. The longest of 1,300 opens then took 5.5 s.

**Rejected.** Accepting only a pong as a sign of life. A congested bridge's queue delays or drops pongs, and a bridge of 0.2.0 sends none.

**Cost.** If the client's own link drops the large packets, it causes a needless redial, and may start a second session.

**Test.** `TestOpenLeavesAnOwnerThatOnlyTheRelaysFindLive`.

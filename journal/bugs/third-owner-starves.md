# Of three sessions that shared one relay, the newest never got its turn

**Found by** an independent test, as a suspicion. It was then reproduced on real processes.

**Symptom.** Four clients filled a relay, and each had chats on three bridges. The bridges then lost their links to each other. Each client's chat on its third bridge broke (4 of 4).

**Cause.** The relay was asked to dial only for the oldest session without a path. With three sessions, that was always one of the first two.

**Fix.** Among the sessions that may take the relay, the one whose owner was dialed least recently gets it. No chat then broke.

**Rejected.** Choosing the session with the least time left. One whose owner has crashed would take every dial until it ends.

**Turns.** A match had one WebSocket, so each of two or more sessions stalled between its turns: at first for 29 to 39 s, and under 20 s in the simulation since a session takes the relay after 15 s instead of 30.

**Wrong guess:** that a second WebSocket needs a new protocol. The relay reads the channel numbers, and keeps answered channels on the WebSocket that it has replaced.
In the simulation two sessions then have no stall after the first 15 s. With three or more owners that reach no other bridge, all but one still take turns: a WebSocket for each would let one client hold seven at a volunteer.

**Test.** `TestPartitionedOwnersShareOneSlot`, `TestTwoPartitionedOwnersShareOneSlotWithoutTurns`. The standby now carries the session in this case ([standby-policy.md](../standby-policy.md)), and `TestSessionsThatShareOneSlotDoNotStall` passes with it.

# A one-way partition of cells kept slots idle

**Found by** an independent tester of matching and signaling.

**Symptom.** A firewall dropped the links that one cell opened to another. A user of the first was refused for 40 s beside 4 free slots.

**Cause.** That cell still got the other's summaries, and kept its slots for five waiters who could not claim them.

**Fix.** A summary counts only if its sender is live, which needs both directions. The user gets a relay after 0.9 s.

**Test.** `TestNoSlotIsKeptForACellThatThisNodeCannotReach`.

# A bridge's pause broke streams whose match could not be replaced

**Found by** an independent test of the fixes for [void tokens](void-token-keeps-dead-match.md) and [old relays](old-relay-keeps-dead-match.md), which caused it.

**Symptom.** Four chats filled a relay that could not redial, and their bridge paused for 8 to 20 s. All broke if the clients' front was blocked, if a revocation
had voided their tickets while new users waited, or if other resumes waited.

**Cause.** The match was given up, although its replacement was not certain. A relay cannot know whether its client reaches a broker.

**Fix.** The relay only reports the refused token. The client releases the match after a broker has refused it for lack of relays. Without a valid ticket it waits until
10 s of its 60 remain. The first two cases then broke no chat.

**Cost.** With void tickets and a bridge that is really lost, the stall is about 50 s in the simulation.

Since [tokens are renewed](void-token-keeps-old-process.md), a match can redial after the revocation of any node but its own broker, and is not released.

**Open.** If the relay is of 0.2.0 or the token was not renewed, an earlier resume still takes the released slot. With a relay of 0.2.0, void tickets and a pause of 40 s, 1 of 4 chats breaks, as before these fixes; by reading,
the live relay is taken for dead once its path has timed out. Not tried: a refusal that says whether the brokers have lost the owner too.
The client also acts on a refusal that is up to 5 s old, so a front that is blocked just then broke 12 of 12 chats. A trial patch for that broke none, but
made a lost ingress stall chats with void tickets for 53-58 s, and was not taken.

**Test.** `TestMatchWithAVoidTokenIsReleasedOnlyAfterABrokerRefusal`, `TestClientWithVoidTicketsKeepsItsSlotUntilLateInTheResumeWindow`.
The standby now carries the session in this case ([standby-policy.md](../standby-policy.md)), and `TestMatchThatCannotRedialOutlastsAPauseInAFullPool` passes with it.

**Without the standby it is a limit.** Only an earlier resume can take the released slot, so two sessions need that one slot, and one of them breaks under any rule.
The client cannot tell a pause from a lost bridge. Two further rules were worked out and not built:

- Always holding the slot until 10 s remain saves this session in a pause, and breaks the earlier one instead. If the bridge is lost, every such session stalls for 50 s instead of 8.
- Releasing only when no resume is ahead needs the position in the refusal. It has the same effect on the earlier session, which also waits for a slot that is useless to its holder if the bridge is lost.

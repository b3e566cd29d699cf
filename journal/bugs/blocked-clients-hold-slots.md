# Clients whose DTLS is blocked stall other users in a full pool

**Found by** an independent test of the core, in 0.3.1.

**Symptom.** 26 clients shared 28 slots on seven relays, and DTLS was blocked for 16 of them. Three relays were killed and returned after 2 s.
Four of the ten other users' chats stalled for 30-49 s, and none broke. Without the block, the longest gap of any chat was 5.3 s. Each case ran once.

**Likely cause.** `requestUrgentMatch` lets a client without a working match hold up to four attempts, even when slots are scarce.
They have a resume's rank, so a user who has just lost a relay has no priority over them. No run has shown that fewer attempts end the stalls.

**Fixed with the standby.** A client that is connected, also by the standby alone, makes one attempt at a time while slots are scarce. After two failures it asks for
[a TCP relay](../carrier-choice.md), and beside one its attempts back off to 15 min. `TestBlockedClientOnTheStandbyHoldsOneSlotWhileSlotsAreScarce` covers the first rule.

**Open without it.** Two designs were considered, and neither was built. With one attempt at a time, each dead relay would stall its user for 8 s instead of 1 s.
Cancelling an overdue attempt before the next would also cancel those that have only lost a packet, and in a full pool their slot then goes to another user.

**Test.** `TestBlockedClientHoldsOneSlotWhileSlotsAreScarce` is expected to fail. It shows the likely cause and not the stall:
one simulated client, whose relays are all silent while STUN answers, holds four slots at a resume's rank.

# Clients whose DTLS is blocked stall other users in a full pool

**Found by** an independent test of the core, in 0.3.1.

**Symptom.** 26 clients shared 28 slots on seven relays, and DTLS was blocked for 16 of them. Three relays were killed and returned after 2 s.
Four of the ten other users' chats stalled for 30-49 s, and none broke. Without the block, the longest gap of any chat was 5.3 s. Each case ran once.

**Likely cause.** `requestUrgentMatch` lets a client without a working match hold up to four attempts, even when slots are scarce.
They have a resume's rank, so a user who has just lost a relay has no priority over them. No run has shown that fewer attempts end the stalls.

**Fixed with the standby.** A client that is connected, also by the standby alone, makes one attempt at a time while slots are scarce. After two failures it asks for
[a TCP relay](../carrier-choice.md), and beside one its attempts back off to 15 min. `TestBlockedClientOnTheStandbyHoldsOneSlotWhileSlotsAreScarce` covers the first rule.

**Fixed without it.** While slots are scarce, an attempt ends once a later one has a slot, unless its relay has sent a packet since that one was requested. Each grant thus frees a slot for the next
user in line. Two designs were rejected on paper. With one attempt at a time, each dead relay would stall its user for 8 s instead of 1 s.
Cancelling an overdue attempt before the next is granted would leave a client that has only lost a packet with no slot.

**Test.** `TestBlockedClientHoldsOneSlotWhileSlotsAreScarce` shows the likely cause and not the stall: one simulated client, whose relays are all silent while STUN answers, held four slots and now holds one.
`TestSlowAttemptIsNotReplacedWhileSlotsAreScarce` covers a link that has become eight times as slow.

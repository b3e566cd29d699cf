# Relays that deliver one way used up the client's requests

**Found by** a fault test with altered relays.

**Symptom.** Sessions stalled for 50-60 s beside free slots.

**Cause.** A budget meant for a slow bridge also charged for relays that delivered nothing.

**Fix.** 0.3.0 removed the budget ([client-redials.md](../client-redials.md)). With two of three relays one-way, 30 chats and 507 relay losses in 500 s,
no chat broke and the longest stall was 7.2 s.

**Test.** `TestRunOfOneWayRelaysBreaksNoStream`, `TestOneWayRelaysOnAShortLinkCostHalfASecondEach`.

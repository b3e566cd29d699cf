# Clients gave up their only relay when a bridge was silent for 2 s

**Found by** the promise check.

**Symptom.** In a full pool, 17 of 40 clients lost their slot to waiting users, and their chats broke.

**Cause.** A client released a silent match before it had another, although the relay was live.

**Fix.** Since 0.3.0 the last live relay stays, and redials ([client-redials.md](../client-redials.md)). The original case, repeated later, broke no
chat.

**Test.** `TestLastLiveRelayIsKept`, `TestPausedBridgeCostsNoSlotOfAFullPool`, `lab/scenarios/regression/client-last-relay.yaml`.

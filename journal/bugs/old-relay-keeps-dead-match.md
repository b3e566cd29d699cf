# With relays or bridges of 0.2.0, a client in a full pool never left a silent bridge

**Found by** an independent test of upgrades.

**Symptom.** Twelve clients filled three relays, which then lost their route to one of two bridges. With relays or bridges of 0.2.0, 3 to 7 chats broke.
After an owner's loss, 1 to 5 of 12 new connections completed. A client of 0.2.0 survived both.

**Cause.** A client [keeps its last live relay](last-relay-released.md) because that relay redials. One of 0.2.0 does not, so its dead match held the slot that
the replacement needed. A new relay does, but took the new WebSocket only after a pong, which a bridge of 0.2.0 never sends.

**Fix.** The client releases a silent match that has reported no hop state after 10 s, if a broker has refused it for lack of relays. It does so as it sends its next
offer. A relay whose ping is 5 s old takes a WebSocket to another node without a pong. It does that once until a datagram arrives: a starved bridge also misses
pongs, and five unused WebSockets would end the match.

| Old role | Chats broken, seeds 1 and 2 | Longest stall | New connections after an owner's loss |
|---|---|---|---|
| Relay | 0, 0 | 12.6 s | 12 of 12, within 15.0 s |
| Bridge | 0, 0 | 8.9 s | 12 of 12, within 6.8 s |

**Cost.** On a relay of 0.2.0, a bridge's pause of over 10 s in a full pool costs the match, and another resuming client may get the slot.

**Tests.** `TestRelayWithoutRedialIsReleasedForItsReplacementInAFullPool`, `TestBridgeWithoutPongsReplacesATimedOutOneOnce`.

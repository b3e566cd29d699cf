# An owner that missed a revocation refused renewed tokens

**Found by** an independent test of [token renewal](void-token-keeps-old-process.md), which introduced it.

**Symptom.** An owner was cut off from the other nodes for 80 s while a third bridge was revoked. Relays reached it, but it refused their tokens, and 4 of 4 chats broke in both runs.

**Cause.** The relay replaced the offer's token, the only one that the owner could verify.

**Fix.** After a refusal the relay alternates between the two tokens for that bridge. No chat broke in two runs. By reading, this does not help a match that has outlived an
earlier revocation, or whose WebSocket has closed.

**Cost.** One more dial.

**Test.** `TestRefusedRedialsAlternateBetweenRenewedAndOfferedToken`.

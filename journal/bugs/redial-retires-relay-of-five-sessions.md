# A client with five sessions retires a relay when that redials

**Found by** an independent tester of the core, in 0.4.0. It is fixed.

**Symptom.** After four upgrades a client had five sessions. Its bridge paused, and its relays redialed. It retired them within 0.2 s, and with blocked fronts all five chats broke (4 of 4 runs).

**Cause.** After a redial every path is closed and opened again. The old channels close in the background, so a new one could find eight open. The driver took that error for a carrier that has used all of its channel numbers.

**Fix.** That case has its own error, `ErrChannelsExhausted`. After the other one, the path is opened again like any that has failed, within 250 ms.

**Test.** `TestRelayIsKeptWhileItsCarrierHasNoFreeChannel`.

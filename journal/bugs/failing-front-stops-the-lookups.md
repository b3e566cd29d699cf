# A front that connects and fails every request locked the client out of a moved one

**Found by** an independent tester of [the fix for disclosed names](unrelated-failures-disclose-names.md), which caused it. That had undone part of [an earlier fix](known-address-locks-out.md).

**Symptom.** One front was blocked and moved, and the provider's name server kept giving its old address. The other was down behind a proxy that answered 503 and closed each connection.
The client had no connection after 100 s, and asked no public resolver (2 of 2 runs). Before that fix, or without the proxy, it connected after 32 s; with 404, which demotes the address, after 42 s.

**Cause.** Every completed handshake with any front cleared all fronts' failures, so none reached 20 s. Status 503 demotes no address, and a literal address is never demoted.

**Fix.** Once a front has failed a request on a connection without a reply, its handshakes clear only its own failure, until it gives a sealed reply. The client connects after 32 s.

**Rejected.** Letting only sealed replies clear failures. A client that reconnects only its standby after a restart of the fronts would then disclose their names at the next restart.

**Cost.** A front that is down beside one that only gives errors is looked up at a public resolver after 20 s. The client has no working front then.

**Test.** `TestFrontThatConnectsAndFailsEachRequestStopsNoLookupOfAnother`.

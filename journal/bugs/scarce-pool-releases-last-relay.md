# A client releases a last relay that it cannot get back

**Found by** two independent testers, of matching and of the core's promises, in 0.4.0. Version 0.3.2 has it too. It is fixed.

**Symptom.** A connected user's fronts were blocked, and other users waited for slots. After 2 s without a stream the client released its relay and its session, which was its only route to a broker.
Every later open failed after 75 s (3 of 3 runs, and 4 of 4 clients). A user of an overloaded bridge did the same, and the brokers then refused its new session (8 of 8 opens).

**Cause.** There were two ways to become idle. The one after three minutes waited for a broker's answer through a front, and the one in a scarce pool did not. Neither looked at an overload.

**Fix.** There is one, `isReleaseDue`. It is false while the owner is overloaded, and takes effect only when a broker has answered through a front.

The same mistake concerned the spare. A client released it 30 s after its last stream even if no front responded, and the loss of the other relay then cut it off for good. It now keeps or requests the spare while its last standby reached no front. The owner can still take that spare back.

**Rejected.** A responsive standby as the proof: it shows a front, but no broker, and would be a second rule.

**Cost.** A release in a scarce pool takes one request and one round trip more. Users without streams keep one slot while their owner is overloaded, and up to two while their fronts are blocked.

**Tests.** `TestLastRelayIsReleasedOnlyIfTheClientCouldGetAnother`, `TestClientWithoutStreamsKeepsItsSpareWhileNoFrontResponds`.

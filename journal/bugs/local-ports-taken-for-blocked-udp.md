# Local ports were taken as the sign of blocked UDP

**Found by** two independent testers, of volunteers' relays and of matching.

**Symptoms.** A client with a public address and no UDP took the last slot with TCP by its own offer for UDP, and got its relay after 12 to 16 s. With four such clients the last took up to 67 s.
A client whose UDP worked without STUN avoided the relays with TCP and never asked for TCP, so its resume was refused 42 times beside 20 free slots.

**Cause.** An offer avoided those relays if it listed local ports. A host with a public address lists none, and a client that lists them need not be asking for TCP.

**Fix.** It avoids them if no STUN server has answered and UDP has not worked without one, which is when the policy asks for TCP. The first client now has its relay after 3 s, and the second after 1.5 s.

**Test.** `TestOfferWithoutSTUNAvoidsTCPRelaysUntilTCPFails`, `TestResumeWithoutSTUNTakesARelayThatAcceptsTCP`.

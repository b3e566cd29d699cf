# A revocation took the rank from the resumes that it caused

**Found by** an independent test of the operator's tools.

**Symptom.** In a full pool, removing a bridge ended the matches that used it as their ingress. Waiting users took the slots, and 27 of 28 chats on a healthy bridge broke.

**Cause.** A revocation replaces the secret of resume tickets, and an owner cannot send new tickets to a session without a path. Token renewal alone passed the first
script, but only because no carrier was left on the revoked bridge.

**Fix.** Brokers accept the tickets of a replaced secret for 75 s. They renew those only under that secret, so a forged one cannot be exchanged for a lasting one.
Broken chats fell from 4 of 4 to none, with a running ingress, a paused one, and a 0.2.0 relay.

**Cost.** A seized bridge's tickets keep their rank for 75 s. A broker that restarts in that time forgets the old secret, and an overloaded front gives old passes no priority.

**Test.** `TestTicketKeepsItsRankForTheGracePeriodAfterRevocations`.

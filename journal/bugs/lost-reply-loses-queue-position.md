# A client at the head of the queue went to its end

**Found by** an independent test of a surge, with 1,300 real clients on 32 slots.

**Symptom.** A client's stated wait rose from 18 s to 29 minutes, and 712 later clients overtook it.

**Cause.** An assignment spends the wait ticket, and the reply has the next one. The client cancelled that offer when STUN answered again, so it presented the spent ticket.

**Fix.** The ID of a ticket's successor is derived from its own. A broker follows that chain to the first unspent ticket, so a position is still good for three matches in all.

**Rejected.** Restoring the ticket at a withdrawal would give one position any number of matches. Accepting each spent ticket a few times would give it seven.

**Test.** `TestClientThatMissesItsNewTicketKeepsItsPositionForAFewMatchesOnly`.

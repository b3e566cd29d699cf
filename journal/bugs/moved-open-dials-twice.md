# Limit: one connection can be dialed twice

**Found by** the promise check.

**Symptom.** If an owner falls silent between a request and its answer, the open moves to another session. The destination may see a first, empty
connection, and a server that accepts only one spends it.

**Cause.** The client cannot tell a lost request from a lost answer.

**Fix.** None. Keeping such an open at its owner would hold it for 60 s after a crash, against the promise that new streams move within 10 s. A
confirmation before the dial costs every open a round trip, and its own answer can be lost in the same way.

**A third dial** was found later: two sessions of one client fell silent for 5 s, and an open went from the first to the second and back. Waiting 2 s before a move had only made that rare.
An open now stays where it is while the session for new streams is one that it has left. If its own owner is really lost, it then waits until that session breaks.
Keeping the first open alive beside the second would avoid that wait too, but a late answer would then win against a request that has already been repeated. It was not built.

**Test.** `TestUnansweredOpenMovesToOneOtherSession`, `TestOpenNeverReturnsToASessionThatMayHaveDialedIt`. The promise check finds any byte that is sent twice.

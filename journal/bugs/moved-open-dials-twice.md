# Limit: one connection can be dialed twice

**Found by** the promise check.

**Symptom.** If an owner falls silent between a request and its answer, the open moves to another session. The destination may see a first, empty
connection, and a server that accepts only one spends it.

**Cause.** The client cannot tell a lost request from a lost answer.

**Fix.** None. Keeping such an open at its owner would hold it for 60 s after a crash, against the promise that new streams move within 10 s. A
confirmation before the dial costs every open a round trip, and its own answer can be lost in the same way.

**A third dial** was found later: two sessions of one client fell silent for 5 s, and an open went from the first to the second and back. Waiting 2 s before a move had only made that rare.
An open that returns now [takes its earlier dial](moved-open-waits-for-a-lost-owner.md).

**Test.** `TestUnansweredOpenMovesToOneOtherSession`, `TestOpenThatReturnsToASessionIsNotDialedThereAgain`. The promise check finds any byte that is sent twice.

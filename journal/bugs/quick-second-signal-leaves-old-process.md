# A quick second signal left old processes running

**Found by** an independent tester of the operator's tools.

**Symptom.** After two SIGTERMs 70 ms apart the newest process exited, and the old one served on past `drain_timeout`.

**Cause.** Old processes learned of the drain in the reply to their next report, every 250 ms. Without it, the newest process's end looks like a crash, which they outlive on purpose.

**Fix.** The first signal sends the deadline at once. The old process reads it as the reply to its next report, even if the sender has exited, so released processes need no change.

**Test.** `TestDrainDeadlineIsSentWithoutAReport`.

**Cost.** During a drain each directive is one report older.

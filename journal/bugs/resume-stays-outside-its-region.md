# In a partition of regions, a resume stayed on the wrong side

**Found by** an independent tester of matching and signaling.

**Symptom.** One region lost its routes to the others, and users reached everything. Without a standby, 3 and 2 of 12 chats broke.

**Cause.** A client's front is outside its owner's region, so its resumes got relays that could not reach the owner. Only refusals moved it to another front, and an answer ended their run.

**Fix.** A partitioned node marks its answer to a resume whose owner it does not hear, in a reserved byte. The client uses the answer, and counts it like a partitioned refusal. No chat of 12 broke, in two runs.

Refusing such a resume was not chosen. If the owner's region has failed, the client needs that relay for a new session.

**Still open.** An independent tester repeated the case ten times, with several runs at once on four cores. In three runs 1, 1 and 2 of 12 chats broke.
The three clients whose logs were kept each got only four answers, about 7, 19, 41 and 43 s after the loss, and none of those relays reached the owner. The logs do not show which front or cell gave them.
The likely cause, not proven: the client waits 10 to 20 s on each such relay, and needs two marked answers to move to another front, which then draws a cell at random.

**Test.** `TestAnswersMoveAResumeOnlyIfAPartitionedNodeDoesNotHearItsOwner`.

# A second session kept the client's only slot

**Found by** an independent test of the cluster.

**Symptom.** In a full pool, one request during a partition between ingress and owner started a second session on the ingress. The older chat broke
after 62 s.

**Cause.** The older session could only ask for another slot. Since 0.3.0 the relay redials its owner instead, but not while the second session had a
stream, so a lasting connection still broke the chat.

**Fix.** A session with 30 s of its resume window left takes the relay in any case. The two sessions then alternate.

**Cost.** Each of the two sessions stalls for 30 s at a time until a second slot is free.

**Test.** `TestSessionsOnPartitionedOwnersShareOneSlot`.

# The client's tests read events that were still queued

**Found by** repeating every test under CPU load.

**Symptom.** `TestDrainingOwnerKeepsOldConnectionsOnly` said in 1 of 102 runs that the second session was on the draining bridge. Its log showed the other.

**Cause.** The harness was wrong. The client passes log records to its logger through a queue, and the harness read the logger without waiting for it.
Seven tests read events that way. The first guess, a stream that fell back to the old session, did not fit the log's times.

**Fix.** `findEvents` flushes the queue first. With a logger that takes 10 ms for each record, the test failed 18 of 20 runs before, and 0 of 30 after.

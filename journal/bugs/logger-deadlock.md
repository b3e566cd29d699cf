# A Logger that called the Client deadlocked it

**Found by** an independent test of the Go API.

**Symptom.** A handler that added `Client.Status()` to each record hung the client for good at the first broken session, or at the first session at
debug level.

**Cause.** Records are logged under the mutexes of the manager, the discoverer, the resolver and the signaling transport. A handler that blocked on a
full pipe held them too.

**Fix.** All records of a Client pass through one bounded queue (`logqueue`), whose goroutine calls the handler. Moving each call out of its mutex
would have left the next one to be found by a user.

**Cost.** Records beyond 4,096 that wait for the handler are dropped and counted. `Close` waits up to 1 s more for a blocked handler.

**Test.** `TestLoggerMayCallTheClient`, `TestBlockedHandlerBlocksNoCallerAndKeepsTheOrder`.

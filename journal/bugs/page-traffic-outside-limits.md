# A client could use a page's connection outside its limits

**Found by** a code review.

**Symptom.** The browser echoes SCTP heartbeats and drops messages on other streams by itself, so they counted towards neither the bandwidth nor the daily limit.

**Cause.** The core counts only the messages that it gets.

**Fix.** The page reads the candidate pairs' byte counts every 2 s, and closes a connection whose traffic its messages do not explain. A flood lasts about 4 s a match. Browsers leave ICE checks out of these counts.

**Test.** `TestTrafficThatThePageCannotSeeEndsTheMatch`.

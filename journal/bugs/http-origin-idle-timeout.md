# Requests were lost when an idle origin closed

**Found by** an independent test of real applications.

**Symptom.** Node's POSTs failed after idle times of 5.70 to 5.95 s. A POST to one host failed 7 times in 450 when another host had just closed.

**Cause.** The proxy removed `Keep-Alive: timeout`, but the origin's close still ended the application's connection.

**Fix.** The timeout is passed on: 0 of 50 POSTs fail. A request within 1 s after an idle origin's close gets a new stream. Keeping the connection for good was rejected: a program that reads to EOF would hang.

**Cost.** An application that waits for the unannounced close of a keep-alive connection sees it 1 s later.

**Test.** `TestResponseReachesTheApplication`, `TestRequestAfterAnIdleOriginsCloseIsForwarded`.

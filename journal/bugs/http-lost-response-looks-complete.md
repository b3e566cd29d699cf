# The 502 for a lost response could look complete

**Found by** CI, and traced by an independent tester of the proxy.

**Symptom.** `TestHTTPOutcomeIsThatOfDirectTCPOrAnError` failed in 1 of 12 runs on a loaded host: "only the status reports the failure". After the origin had failed during an upload, Go or Node.js had a complete 502 and no error. Over direct TCP they had an error.

**Cause.** [That response](http-post-executed-twice.md) had no length, so only the reset after it marked it as failed. The kernel reports a reset to one system call. If that was a write of the upload, the read returned EOF, which ends such a response.

**Fix.** The response states a length, and lacks its last byte. The test is unchanged.

A wrong guess was that the test's fault had overtaken an early response, as in [two other failures](differential-test-outlasts-its-timeout.md). Most failed cases have no early response.

**Test.** `TestLostResponseIsAnErrorWithoutItsReset`.

# The exit took a host that answers for silent if each request had its own socket

**Found by** a test with real applications.

**Symptom.** 40% of 50 requests a second were dropped.

**Cause.** A reply lifted the limit on unanswered datagrams only for the flow that received it.

**Fix.** It does so for the session; see [exit-answers.md](../exit-answers.md). 500 of 500 requests now get a response.

**Test.** `TestReplyGivesConsentToEveryFlowOfItsSession`.

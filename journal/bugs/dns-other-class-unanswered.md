# Tunneled DNS did not answer a question of class CH

**Found by** an independent test of the bridge.

**Symptom.** Such a query got no response, so its sender waited for its timeout.

**Cause.** The client took it for a malformed message.

**Fix.** It gets REFUSED.

**Test.** `TestQuestionOfAnotherClassIsRefused`.

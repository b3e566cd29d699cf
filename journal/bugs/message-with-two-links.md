# A message that quoted the old link before the fresh one was refused as known

**Found by** an independent test of the client's program.

**Symptom.** A reply that quotes a blocked link and then gives a fresh one was reported as no newer than the saved link.

**Cause.** `ParseLink` returned the first valid link.

**Fix.** It returns the newest link of the first link's operator. A later link of another operator is still ignored.

**Test.** `TestMessageWithSeveralLinksGivesTheNewestOfItsFirstOperator`.

# A broker test failed when an offer arrived between two polls

**Found by** CI.

**Symptom.** `TestDemotionOfAnOpenRelayExpiresWhileItIsInUse` got a refusal in 51 of 1,200 runs.

**Cause.** The test was wrong. Its only relay is in no pool for the 40 ms between an expired poll and the next, and polls expire at random times.
A broker rightly refuses an offer then, with a hint of about a second.

**Fix.** The test repeats an offer only if it arrived in that interval, and fails for any other refusal. It then passed 1,200 of 1,200 runs.
Repeating each of the 778 tests in packages with a fake clock for up to 4 s showed no other failure.

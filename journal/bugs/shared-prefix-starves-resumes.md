# Resumes behind a carrier's NAT were refused while the pool was free

**Found by** an independent test of brokers and fronts.

**Symptom.** With 1,800 users in one /24, 91 of 100 resumes got no relay in 60 s beside 15,500 free slots. Spares of a prefix also used up its matches by port prediction, and up to 103 of 120 resumes were refused.

**Cause.** A prefix past its disclosure budget was confined to a fixed subset, however full. All ranks took guesses from one bucket in order of arrival.

**Fix.** A resume doubles its subset until it has a slot. A reserve inside the subset was rejected: resumes would fill it over time. Spares leave half of the guess budget, and resumes have 64 further tokens. A confined offer no longer closes other users' spares outside its subset.

**Cost.** A prefix with resume tickets can learn relays outside its sixteenth while that has no free slot. New sessions of such a prefix are still refused.

**Test.** `TestResumeIsServedWhenItsPrefixHasFilledItsSubset`, `TestLowerRanksLeaveGuessesForHigherOnes`.

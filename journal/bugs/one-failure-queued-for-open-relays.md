# One failed relay queued a user for open relays beside free ones

**Found by** an independent test of brokers and fronts.

**Symptom.** With half of the port-restricted relays blocked and 4,500 users waiting for open ones, 4 of 32 port-restricted clients needed over 54 s. One was told to wait 1,440 minutes.

**Cause.** One failure removed the class from half of the client's offers, even if the other classes had no slot. The refusal took its hint from their queue.

**Fix.** Up to three failures in a row only move the class to the end, and the client waits in both queues. From the fourth on it is skipped at random, so that a client that cannot use it gets a place in the other queue. The hint then starts at the shortest and doubles with each failure. A spare accepts a class that has failed once.

**Test.** `TestClientWithFailuresIsNotQueuedBesideFreeRelaysOfItsClass`, `TestSpareTriesAClassThatFailedOnce`.

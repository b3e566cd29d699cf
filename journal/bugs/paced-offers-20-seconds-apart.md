# A relay with free slots got one paced offer in 20 s

**Found by** an independent test of resumes. Four paced clients resumed onto one relay with four free slots, and one chat broke in each of three runs.
With four relays of one slot, none did.

**Cause.** During a paced attempt a relay's poll has `AcceptsPaced` false. The broker held that poll for 20 s, however soon the attempt ended.

**Fix.** A broker holds it for 2 s if the relay has free slots. In the runs of two tests 0 of 16 chats then broke, four of them on a Chromium relay.

**Cost.** One poll in 2 s from such a relay.

**Test.** `TestRelayGetsTheNextPacedOfferSoonAfterAnAttempt`.

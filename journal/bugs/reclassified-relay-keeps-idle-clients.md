# Idle clients kept the slots of a relay that was matched before its measurement

**Found by** an independent test of the core.

**Symptom.** Four idle clients resumed on a restarted relay at its first poll. A new user then waited 37 s, until they were stopped (3 of 3 runs).

**Cause.** A match token keeps the relay's group at the time of the match, here the unknown class. The brokers reported the relay's measured group as scarce,
so the bridge told none of its clients that others waited. A client whose bridge has no link to a broker made the same comparison for its spare.

**Fix.** In both places, a match of unknown class counts as scarce while any group is. The new user of the original case then gets a slot in time.

**Not chosen.** Comparing address families too: a relay reports none before its first gathering. Renewing tokens would need a new message.

**Cost.** While any group is scarce, a client on such a match releases it after 2 s without connections and tries no further relay, even if no waiting user can use its slot.

**Test.** `TestMatchOfUnknownClassCountsInEveryScarceGroup`, `TestSlotOfUnknownClassIsScarceWithAnyClass`.

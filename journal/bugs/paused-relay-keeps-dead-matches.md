# After a pause, a native relay kept abandoned matches for 25 s

**Found by** an independent test of the core.

**Symptom.** In a full pool, a relay was paused for 45 s. Its clients had ended their matches, but it offered those slots only 25 s after it woke. 10 of its 12 users lost their streams, in three runs.

**Cause.** The ICE timeout counts from the first unanswered check, and a paused process sends none.

**Fix.** The keepalives that it missed count as unanswered, as in an outage.

**Cost.** After a pause of over 30 s, a client that is still there has 3.5 s and two round trips to answer one of four checks.

**Test.** `TestPausedAnswererSoonEndsOnlyIfItsPeerHasLeft`.

# A block between clients and relays locked everyone out for five minutes

**Found by** two independent tests of the cluster.

**Symptom.** After 40 s without packets between clients and relays, every stream broke, and offers got `no_relay` beside free slots for five minutes. Users who were never blocked lost those relays too.

**Cause.** Two or three reported failures made a relay symmetric. Port-restricted clients were then never paired with it, although only their success could clear the record. Blocked clients went through the whole pool.

**Fix.** A poll whose class was lowered is also listed in its measured class, as a last resort: for resumes at once, and for new sessions after the 20 s cooldown, which now ends while the poll is held. A failure does not count if the client had just failed with other relays of the class, and its success now does. A demotion that only expires sooner was rejected: newly blocked clients would renew it.

**Cost.** A client that finds no other slot may try a relay whose class really is wrong.

**Test.** `TestRelayDemotedByAnOutageStillServesItsMeasuredClass`, `TestClientsThatFailWithEveryRelayDemoteOnlyTheirFirst`.

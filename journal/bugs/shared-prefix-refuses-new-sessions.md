# New sessions of a crowded prefix are refused beside free slots

**Found by** an independent tester of brokers and fronts.

**Symptom.** Once the users of one /24 or /48 fill a sixteenth of a relay class, their new sessions are refused although other slots are free.

**Cause.** A prefix past its disclosure budget is confined to a fixed subset of the pool. A broker cannot tell a carrier's NAT from a censor who collects relays.

**Fix.** None. Widening the subset when it is full, as for resumes, would let one address list the whole pool by holding matches.
A fix needs a proof that sessions belong to different users, which the protocol lacks.

**Test.** `TestNewSessionsOfOnePrefixCanUseEverySlot`, expected to fail.

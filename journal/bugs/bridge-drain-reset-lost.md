# After an upgrade, a drain's timeout reset some applications 62 s late

**Found by** an independent test of the operator's tools.

**Symptom.** A bridge with several processes got SIGTERM. In 2 of 5 runs, chats of the newer ones were reset only when their clients gave
up.

**Cause.** Each process notices the deadline by itself. An old one exited with its carriers before the others had sent their CLOSE through
them.

**Fix.** At the deadline an old process keeps its carriers until the others have no session, for at most 6 s.

**Test.** `TestOldProcessCarriesResetsOfNewerOnesAtTheDrainTimeout`.

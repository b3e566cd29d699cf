# The preferred bridge expired a day after its first use

**Found by** an independent tester of clocks.

**Symptom.** Users connected, again after 22.5 h, and restarted 2 h later. 5 and 6 of 8 got another exit address.

**Cause.** `RecordBridge` returned early for an unchanged name. A test asserted that, as a way to move load to new bridges.

**Fix.** Each use extends the preference, and a long session does so every 30 minutes.

**Cost.** Daily users move to a new bridge only when theirs is down, draining or overloaded. The file shows the hour of the last use, and no longer that of the first.

**Test.** `TestBridgeIsPreferredForADayAcrossRestarts`, `TestLongSessionRenewsThePreferenceForItsOwner`.

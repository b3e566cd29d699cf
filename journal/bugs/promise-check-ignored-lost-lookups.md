# The promise check had no cause for a lookup that a fault had dropped

**Found by** repeating `test/promises` under load.

**Symptom.** `TestPromises/upgrades` failed once with "stream broke early or without cause". An open by name got the timeout reply after 10 s.

**Cause.** The check was wrong. A fault of 7.7 s also cut the bridge off from its name server, and an upgrade had just emptied its cache, so both of the exit's queries were lost.
No stream existed, and the application got the documented reply. With that fault at the start of a run, 33 opens failed so.

**Fix.** The check accepts only that reply, for a name, without a dial, 9 s or more into a bridge's outage of at least 5 s. The same run then passed with 4 of 4 seeds.
Exempting the name server from the fault was rejected, because it would shrink the workload.

**Test.** `TestLookupWindows`.

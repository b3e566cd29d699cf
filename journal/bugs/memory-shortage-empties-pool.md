# A broker that was short of memory refused every relay

**Found by** an independent test of the cluster.

**Symptom.** With `memory_limit_mib = 64`, 30,000 refused resumes filled the heap. The broker then refused the 10,000 relays that would have served them, and stayed short.

**Cause.** Every poll and registration was refused in a shortage, whatever held the memory, and the bounds of the tables did not follow the limit.

**Fix.** Relays are refused only once the held polls have their own share, 128 for each MiB. Below 1,024 MiB the bounds of the tables shrink with the limit.

**Test.** `TestRelayJoinsAnEmptyPoolWhileMemoryIsShort`. `TestPollIsRefusedWhileMemoryIsShort` now fills the share first.

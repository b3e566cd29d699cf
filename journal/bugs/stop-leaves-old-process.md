# Stopping an emptied bridge left its old process running

**Found by** an independent test of the operator's tools.

**Symptom.** After an upgrade, an old process forwarded for a relay that cannot redial. SIGTERM ended the newest process at once, and the old one still ran 60 s later.

**Cause.** An old process learns of a drain in the reply to its next report, every 250 ms. Without sessions, the newest process exited before that.

**Fix.** It exits only once it has sent each reporting process the deadline.

**Cost.** Such a stop takes up to 250 ms longer, or 6 s if an old process is paused. One that is paused for longer still misses the drain.

**Test.** `TestDrainOfAnEmptyNodeStopsAnOldGeneration`.

# A correction of the clock turned sharing off

**Found by** an independent tester of the clients.

**Symptom.** A clock that was 2 minutes slow was corrected. The phones' connections ended while the computer's own went on, in 2 of 2 runs. With `--share` only a restart turned sharing on again.

**Cause.** A gap of 30 s in the wall clock counted as a sleep. A step of that clock, or a pause of the process, makes the same gap.

**Fix.** Linux and macOS each have two monotonic clocks, of which one stops during a sleep. Their difference is the time slept. Windows uses Go's monotonic clock, which counts a sleep there, so a pause of 30 s still ends sharing on Windows. No real sleep was tested, and only Linux was run.

**Cost.** A virtual machine does not notice its host's sleep. It still stops sharing when its link or address changes.

**Test.** `TestPauseOrFailedPollIsNoChangeOfNetwork`, `TestSleepCountsAsAChangeOfNetwork`.

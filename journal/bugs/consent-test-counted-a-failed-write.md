# An ICE test counted a write that sent nothing

**Found by** repeating every test under CPU load.

**Symptom.** `TestAddressThatAnswersNoCheckGetsBoundedData` counted 33 packets, with a limit of 32, in 21 of 20,000 runs.

**Cause.** The test was wrong. A descheduled thread misses the write deadline of 2 ms, the write sends nothing, and the socket repeats it. The test counted both calls.

**Fix.** It counts every write but those that return `os.ErrDeadlineExceeded`. It then passed 20,000 of 20,000 runs.

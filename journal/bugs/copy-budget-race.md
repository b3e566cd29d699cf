# Concurrent streams could exceed the budget of copy buffers

**Found by** repeating every test under CPU load.

**Symptom.** `TestBlockedStreamsStayWithinTheCopyBudget` measured up to 278,528 bytes, with a limit of 233,472, in 2 of 256 runs with 32 threads.

**Cause.** The product. `CopyBudget` compared its usage with the limit, took a buffer, and only then counted it. Threads that passed the
comparison together each took 32 KiB.

**Fix.** One compare-and-swap checks and reserves. The test then passed 991 of 991 runs. The cost was not measured.

**Test.** `TestConcurrentAcquisitionsStayWithinTheCopyBudget` fails 38 of 100 runs without the fix, and 0 of 200 with it.

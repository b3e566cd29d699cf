# A wrong date for 2 s erased a front's monthly count

**Found by** a code review, and shown by an independent tester of clocks.

**Symptom.** A front at 81% of its volume restarted with a clock in 2022, which was corrected 2 s later. Its count was then 16 kB, so the month's bill could double.

**Cause.** Any month but the saved one and the one before started a new count, and the file was overwritten.

**Fix.** The front keeps the counts of the last three other months, and takes one up again when the clock returns to it.

**Rejected.** Never moving the month back, or one remembered month as the relay has: a wrong date in the future, or two wrong dates in a row, would still erase the count.

**Cost.** Bytes that pass under a wrong date count towards that date's month. The file gains lines, which 0.4.0 reads as damage.

**Test.** `TestUsageReturnsWithTheRightDate`.

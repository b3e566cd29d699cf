# A deadline without a monotonic reading could be missed

**Found by** a code review. It was not reproduced, since that needs a step of the host's clock.

**Symptom.** After the wall clock steps back, `Read` or `Write` would block beyond a deadline made with `time.Unix` or `Round(0)`.

**Cause.** The timer ran on the monotonic clock and fired once, but the woken call compared the deadline with the wall clock, and waited again.

**Fix.** The deadline is converted to the monotonic clock when it is set.

**Test.** `TestDeadlineRunsOnTheMonotonicClock`.

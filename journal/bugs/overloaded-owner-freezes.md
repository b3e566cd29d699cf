# New connections waited up to 22 s for an overloaded owner that froze

**Found by** a run on many machines.

**Symptom.** A bridge with a congested link announced an overload, and froze 3 s later. Its users' new connections took 13 s at the median and 21 s at p99, against 4 to 7 s in other runs.
The promise is 10 s. No data was lost.

**Cause,** by reading and from the slowest clients' timelines. An overload notice makes the client take silence for lateness, twice over:

1. The session suspects a path only after up to 6 s.
2. `isOwnerLost` then waits `minBridgeSilence`, 10 s, also against a front's report. Only a relay that has left the owner ends that wait, and a relay at another bridge never does.

The slowest clients asked for a redial at 6 s, and had their successors at 19.5 to 19.9 s. A frozen owner cannot withdraw its notice.
5081176 has the same wait, and no exception for a relay that has left.

A third cause was found by reading. One byte from a relay voided a front's report for good, also a byte that had waited in a queue since before the freeze. An overloaded owner has the longest queues.

**Fix.** A front's report ends the wait once it has lasted 1.5 s. A bridge serves the fronts' links first, so a busy one is seldom that late.
Without a report the wait is 7 s, and counts from the first overdue reply instead of the end of the last path. A report counts again once the relays have delivered nothing for two round trips.

**Tried.** Giving every owner those 7 s while a front hears it, to keep users on a bridge that has not announced its overload yet. Of 333 such users, 2 had moved before, so there was nothing to gain.
It would also keep them on a bridge with a slow link, which a front hears too. It was taken out.

**Wrong guess:** that this had caused a first byte of 17.6 s in `client/impaired-bridge-slow`. On seeds 1 to 8 the earlier build had 17.6 and 17.9 s in two runs, and this one 21.9 s in one.
Those users opened nothing while the bridge's round trip jumped to 4 s. Its first late reply then marked it as slow, not lost, and they stayed until it announced its impairment.

**Tests.** `TestNewStreamLeavesAnOverloadedOwnerThatFreezes`, which has no standby, `TestReportOfAFrontEndsTheWaitForAnOverloadedOwner` and `TestShortReportMovesNoStreamFromAnOverloadedOwner`.

# Open: new connections wait up to 22 s for an overloaded owner that freezes

**Found by** a run on many machines.

**Symptom.** A bridge with a congested link announced an overload, and froze 3 s later. Its users' new connections took 13 s at the median and 21 s at p99, against 4 to 7 s in other runs.
The promise is 10 s. No data was lost.

**Cause,** by reading and from the slowest clients' timelines. An overload notice makes the client take silence for lateness, twice over:

1. The session suspects a path only after up to 6 s.
2. `isOwnerLost` then waits `minBridgeSilence`, 10 s, also against a front's report. Only a relay that has left the owner ends that wait, and a relay at another bridge never does.

The slowest clients asked for a redial at 6 s, and had their successors at 19.5 to 19.9 s. A frozen owner cannot withdraw its notice.
5081176 has the same wait, and no exception for a relay that has left.

**Not tried.** The wait keeps all users of a busy bridge from creating sessions at once, so a shorter one needs a run at that scale.
A front's report of a silent owner could end it, if an overloaded bridge's heartbeats reliably stay on time. Counting the 10 s from the owner's last packet would save the first 6 s.

**Test.** `TestNewStreamLeavesAnOverloadedOwnerThatFreezes` is expected to fail. The simulation has only the second wait: the stream opens after 10.5 s, and after 1.1 s without the notice.

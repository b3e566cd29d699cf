# A standby with a small share delivered nothing

**Found by** two independent testers, of the front's limits and of the promises.

**Symptom.** A carrier with under about 500 B/s got no datagram for a minute, and its session broke. With no fault, 43 of 60 users of one /24 behind a CDN broke at 0.34% of the month's volume.
In the reserve an upload stalled a chat for 92 s. Closed carriers kept their slots for hours, since an empty bucket never repaid their debts. Precautions could take all of a prefix's slots.

**Cause.** One debt served both directions. Requests were charged up to two quanta, and responses needed under half of one, so a client that kept sending never got an acknowledgement, and sent more.
No share had a lower bound, and a front never ended a carrier that it could not serve.

**Fix.**

- Each direction has its own debt, and the requests' headers a third.
- Every flow gets a floor before the fair shares. A volume has an overdraft that only floors use. A flow that lacks its floor for 2 s is ended with a refusal.
- A closed flow is repaid at its floor whatever its volumes have left, so its slot is free within seconds.
- The front queues four datagrams of a client instead of dropping whole requests, and trims a backlog towards it.
- Precautions yield within their prefix, as they did in the front's totals.

**What each step gave.** The figures are from real sessions on a fake clock (`sessions_test.go`): twelve users for five minutes, a third each with only a chat, an upload and a download.
"Echo" is a user's longest chat round trip, and "gap" a transfer's longest wait. Each cell has the median and the maximum, in seconds.

| Step | Share of 1,040 B/s | Prefix without volume |
|---|---|---|
| Two debts and a floor | Real processes: 4 of 36 streams broke | Real processes: 1 of 20 broke |
| Stale output dropped | Uploaders' echo 57, 60; on real processes 2 of 34 broke in one run of two | |
| Input queued, two datagrams | Uploaders' echo 6, 60; downloaders' 4, 41 | Real processes: none broke, gap 89 |
| Four datagrams, a session's least window | Echo 8, 13 and 9, 16; downloads' gap 21, 52 | Gap 26, 61 |
| Headers do not take the floor | Downloads 1,000 B/s instead of 580; gap 11, 20 | Gap 18, 63 |
| 4,800 B/s while the overdraft lasts | Unchanged | Echo 3, 7; gap 4, 7 |

**Wrong guesses.**

- Letting a volume taper off over 10 s, in place of its sudden end, left the gaps at 18 and 50 s. The cause was that a session never sends below 4 packets a second. It was taken out.
- A floor of 2,400 B/s was worse than 1,200 (gap 33, 63).
- A floor of 4,800 B/s under contention would put newcomers level with established sessions, and undo the division by prefix.
- The first floor divided the tokens exactly, and rounding starved the last flow of the list.

**What remains.** At a share of 1 kB/s a user with an upload waited up to 53 s for an echo, in 1 of 160 runs. No session broke, and users with only a chat waited 0.3 s.

**Cost.** One prefix can use a sixth of a month's volume instead of a tenth, and newcomers five twelfths instead of a quarter. With a small `max_mbit`, a crowded prefix's floors can exceed its equal share.
The headers of a slowed carrier's 2 to 3 requests a second are not all counted.
Behind a CDN an upload has 182 to 185 kB/s instead of 201 to 217, and a chat beside it waits 25 ms instead of 0.4 to 1.2 s.
The first version had two faults of its own: [a crowded prefix took the floors](crowded-prefix-takes-the-floors.md), and [newcomers could reopen beyond the overdraft](newcomers-reopen-beyond-the-overdraft.md). Fitting the two older tests to the floors hid both.

**Tests.** `TestSessionsLiveAndChatBesideTransfersAtTheFloor`, `TestEveryFlowMovesInBothDirectionsUnlessItIsStarved`, `TestPrefixWithoutOverdraftKeepsWhatItsRefillCarries`, `TestPrecautionsLeaveAPrefixsFlowsAndVolumeToOtherSessions`.
Two older tests expected the faulty shares: 495 B/s for a flow of a crowded prefix, and nothing beyond a day's part. They now expect the floors.

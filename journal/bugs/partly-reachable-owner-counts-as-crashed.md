# An owner that only some relays or fronts reach counts as crashed

**Found by** an independent tester of [the limits for a crashed owner's sessions](../bridge-loss-clients.md), which cause it. **Partly fixed.**

**Symptom.** 20 real clients chat over four bridges. For 68 s, three bridges are cut off from the other bridges and from some routes, and stay linked to the broker. The table counts broken streams in each run.

| Routes that remain | Relays | ac8013b6 | With the limits | With the first fix |
|---|---|---|---|---|
| Half of the relays | 10 | 0 | 5, 1 | 1*, 0 |
| | 24 | | 1 | 1 |
| Two of six fronts | 10, a full pool | 0 | 8 | 6* |
| | 24 | | 7 | 3, 1 |
| Half of the relays, after a pause of 22 to 53 s | 10 | 2 | 3 | 5* |
| Two of six fronts, after such a pause | 10, a full pool | 0 | 7 | 11* |

\* An earlier version, which ignored offers from the first 15 s instead of 10. The host was saturated in most runs.

No stream broke if all fronts, all relays or the other bridges still reached the owner, also after a pause of 53 s.

**Cause.** A front's report and a failed path through another bridge make the owner count as crashed. Its sessions then try one further relay and two standbys, each at one front. A refused offer counts as that relay.

**Fix.** A broker sends the relay of a resume to the owner only if it has heard that owner within 3 s. Otherwise the relay reaches another bridge at once.
So a first dial that has lasted 2 s shows a live owner, unless the bridges are slow, and the session then tries relays and fronts as it did before the limits.
A build that logged this conclusion drew it for no session in four runs with a frozen and a killed bridge, two of them with the survivors at 3% of a core. It has not run at full size.

That left the fronts' cases broken, and no gain in load may cost P1. So the limit of two standbys was removed, and with it the last one's ban on dials. A session now opens one every 5 to 15 s, and at the usual pace in its last 10 s.
Each client's own order of the fronts spreads those dials. No stream broke then in one run of each of the three cases with two of six fronts. Of the 20 chats, 4 to 15 stalled for over 20 s.

**Cost.** With 5,000 users, six fronts and one of three bridges frozen, in one run, each of its users dialed nearly all five other fronts. The fronts ended with 16,400 descriptors, evenly spread,
against 8,500 with two standbys and 10,400 for the release. They took 1.1 cores from 20 s after the freeze, against 0.85 and 1.6. More fronts get more dials, up to about twelve for each user, and that has not run at full size.
`TestSessionOfACrashedOwnerAsksFewFronts` is expected to fail.

**Left,** if no front reaches the owner and only some relays do. The conclusion needs a match, at a time when the broker hears the owner. It is missing in a full pool, if the owner was paused at the only attempt, and if the brokers are cut off too. After an attempt at 45 s, too little time may remain.
Removing the limit on relays would bring back 36,000 offers for 5,337 sessions after a plain crash, which emptied the pool. A front could instead tell its clients whether the brokers hear the owner, which changes the protocol.

**Tests.** `TestOwnerThatTheBrokersHearGetsFurtherRelays`, `TestOwnerThatOnlyTheFifthFrontReachesKeepsItsStreams`. `TestOwnerThatOnlySomeRelaysReachKeepsItsStreams` is expected to fail.

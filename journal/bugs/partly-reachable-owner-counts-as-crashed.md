# An owner that only some relays or fronts reach counts as crashed

**Found by** an independent tester of [the limits for a crashed owner's sessions](../bridge-loss-clients.md), which cause it. **Partly fixed.**

**Symptom.** 20 real clients chat over four bridges. For 68 s, three bridges are cut off from the other bridges and from some routes, and stay linked to the broker. The table counts broken streams in each run.

| Routes that remain | Relays | ac8013b6 | With the limits | Now |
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

**Left.** The conclusion needs a match, at a time when the broker hears the owner. It is missing in a full pool, if the owner was paused at the only attempt, and if the brokers are cut off too. After an attempt at 45 s, too little time may remain.
Removing the limits would bring back 36,000 offers for 5,337 sessions after a plain crash, and the dials that filled six of 18 fronts. A front could instead tell its clients whether the brokers hear the owner, which changes the protocol.

**Tests.** `TestOwnerThatTheBrokersHearGetsFurtherRelays`. `TestOwnerThatOnlySomeRelaysReachKeepsItsStreams` is expected to fail.

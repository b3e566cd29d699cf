# The only relay leaves just after the fronts are blocked

**Found by** an independent tester of the core's promises, in 0.4.0. It is open.

**Symptom.** Every front was blocked, and a light user's only relay left 0.5 s later. The chat broke beside nine live relays (2 of 2 runs, and again after the fixes to the policy's delays). If the relay left after 10 s, nothing broke.

**Cause.** A light user holds a standby in place of a spare. It notices a block in 2 to 3 s and then asks for a spare through its relay. In between it has one route to the brokers, unless the operator runs a DNS gateway.

**Options.** No retry can help, since the client has no route left. At a relay half-life of 5 min, a window of 3 s hits 0.7% of the active light users at each block of all fronts (calculated).

| Option | Why not |
|---|---|
| A spare whenever the directory has no gateway and slots are not scarce | It doubles the slots of every light user by default, which is what the standby was built to save. A block also makes slots scarce. Not measured |
| Faster checks of the front | They shorten the window and cannot close it. The requests are the front's main cost |
| Keeping the spare while no front responds | Done, for [a related bug](scarce-pool-releases-last-relay.md). It starts only once the block is noticed |

**Test.** `TestLightUserSurvivesTheLossOfItsRelayJustAfterABlockOfTheFronts` is expected to fail.

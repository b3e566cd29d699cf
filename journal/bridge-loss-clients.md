# What clients add to the loss of a bridge

## Problem
When [a bridge is lost](bridge-loss-burst.md), the survivors pause for seconds, and their own users took that for faults of their relays. The lost bridge's users then kept looking for a route to it.
With 16,000 users, 5,337 replaced sessions sent 36,000 offers, left 231 slots free, and made 26,000 standby requests a second, against 850 in the steady state.

## Causes
A build that logged the policy's state at each offer and redial showed these.

| Load | Cause | Change |
|---|---|---|
| A redial by nearly every user who opened a connection | A late path made the relay dial ahead, in case the owner was lost | None while a front hears the owner, since it would report the loss sooner |
| An offer from 70% of the survivors' users | A relay with nothing to forward acknowledges after 125 ms. At a round trip of 0.1 s the path is suspect just before that, so the relay seemed lost | A client whose standby can carry its traffic waits 150 ms |
| Another offer after 1.5 s | A silent standby was no evidence against the owner | It is, if its front hears the owner |
| Offers for spares | A suspect standby counted as missing, although only the owner was slow | It has 2 s from the relay's recovery |
| An offer every 10 s for each lost session | They were spaced only beside an announced overload, and any refusal of a standby erased the front's report | One offer, after 15 to 45 s. A refusal keeps the report |
| Its standby was reopened every 3 s, at one front after another | The same | One attempt then, and one 3 to 9 s before the session breaks |

## Results
480 real clients ran against three bridges of ac8013b6, each with a sixteenth of a core. One froze, and all users opened a connection 0.5 s later. The clients' builds alternated. Counts are for 26 s.

| | Before | After |
|---|---|---|
| Offers of the survivors' users | 515, 462, 454 | 123, 99, 100 |
| Their redials | 294, 307, 326 | 115, 97, 68 |
| Offers of the lost bridge's users | 293, 424, 256 | 110, 111, 126 |
| Their new connection, s: p50 | 7.0, 5.9, 9.2 | 9.1, 8.4, 6.7 |
| p99 | 11.2, 7.8, 10.1 | 9.8, 9.1, 7.9 |
| The others' new connection, s: p99 | 8.0, 7.8, 8.4 | 8.6, 7.9, 6.5 |

**The load fell, and the time did not.** The opens wait for the survivors' CPU, and the spread between runs hides any change. Single runs of early versions gave a p99 of 4.7, 7.3 and 7.5 s, against 8.8 s.
A survivor with so small a share is also paused for over 0.3 s, so the front reports it silent. That causes most of the remaining redials.

With idle servers, `standby/bridge-freeze` at half size took 45 matches instead of 57 to 65. Its slowest first byte was 1.83, 1.88 and 1.86 s against 1.83, 1.75 and 1.97 s, side by side at 51% CPU.
Its p90 was 1.58, 1.54 and 1.58 s against 1.42, 1.40 and 1.67 s, so waiting for the front's report may cost 0.15 s.

With 90 clients and four fronts, in one run each, a lost user sent 1.0 offers instead of 6.6, and the standby's requests in 70 s fell from 413 to about 100 for each. With 80,000 users a lost user sent 1.3 offers.

## What we got wrong
**The last standby dialed fronts.** Its 6 s are too short to spread anything: 26,000 sessions made 60,000 TLS connections in 15 s, and filled six of 18 fronts. It now uses only connected fronts.
With 90 clients the dials from 50 s after the freeze on fell from 31 to 0.

## Cost
- A light user's offer after the real loss of its relay leaves 150 ms later. The standby carries its traffic meanwhile.
- If a paused owner returns, and neither another bridge nor the client's relay can reach it, its sessions wait for one of the two standbys or the one offer. A session that has depended on its standby for 10 s is exempt.
- An owner that only some relays or fronts reached [lost its streams](bugs/partly-reachable-owner-counts-as-crashed.md). The limit of two standbys above was therefore replaced by a spacing. The case of relays is open.
- The path through another bridge finds a paused owner up to 10 s after its return, instead of 3 s.

## Left
Without a standby there is no report, and a lost session tries a relay every 10 s. With one, the old standby makes about two requests a second until the front closes its stalled link.

**Tests.** `policy/bridge_loss_test.go`, and `TestStandbyThatAvoidsDialsAsksOnlyConnectedFronts`.

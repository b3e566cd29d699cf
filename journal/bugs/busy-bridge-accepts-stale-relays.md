# A busy bridge accepted relays slowly from a stale queue, and sessions broke

**Found by** an independent tester of [the bridge's classes of work](../bridge-shedding.md), which had caused it.

**Symptom.** One bridge had 6% of a core and 450 users, with `standby = false`. Every relay was killed, and a new pool started at once. A quarter of the users never got a path again, while the others' chats took 0.2 s.
The bridge accepted about 13 connections a second, and 1,136 waited in the kernel's queue.

**Cause.** The gate's allowance for sessions without a path, and the closing of connections that have waited 4 s, applied only while the node was short of CPU. That now means that its input waits 0.4 s, which the classes prevent.
Every connection therefore yielded to a round of the scheduler, and the head of the queue had waited for nearly the relay's timeout of 10 s.

**Fix.** Both apply at all times. Only connections beyond the allowance yield.

| Version | Broken streams in each run | Goodput, Mbit/s |
|---|---|---|
| 0.4.0 | 0, 0 | 3.3, 13.5 |
| With the classes | 96, 64; 70 with clients of 0.4.0 | 18.2, 17.2; 17.9 |
| Stale connections are always closed | 13 | 21.1 |
| The allowance always applies too | 0, 0; 0 with clients of 0.4.0 | 17.2, 17.5; 15.9 |

Clients and relays used under half of their four cores, on a host with other work.

**Wrong guess.** I suspected the gate's smaller allowance. The gate had refused almost nothing. With 100 users at 2% of a core, and 40% of their relays killed every 15 s, the longest stall was 26 s against 36 s in 0.4.0.

**Cost.** While the relays return, chats of users who have a path take 1 to 4 s instead of 0.2. The last user still waits about 50 s, as in 0.4.0.
After the freeze of one of three bridges with 1,320 users, opens took 8.0 and 4.3 s at p50, against 4.9 and 4.3 s without the fix. The host was far busier in the first of these runs.

**Test.** `TestStaleConnectionGetsNoHandshakeWhileInputIsTimely`, `TestConnectionWaitsForItsShareOfABusyLoop`.

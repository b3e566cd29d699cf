# A path over TCP did not yield at a volunteer's short queue

**Found by** a benchmark. On a 5 Mbit/s uplink with a queue of 25 ms, the volunteer's CUBIC upload kept 24-31% beside a download over TCP. The target is 60%.

```sh
bin/pathfrost-lab run lab/scenarios/bench/tcp/volunteer-upload-25ms.yaml
```

**Cause.** Over UDP, loss is what makes a path yield at so short a queue. Over TCP the relay's kernel repairs it, and BBR ignores it: the relay sent 1.63 bytes for each byte of payload.
The session saw 0-22 ms in the reverse direction, and an ordered path takes 15 ms for noise and 12 more for tolerable.

## Options

| Option | Result |
|---|---|
| [A lower noise](../tcp-carrier.md#the-volunteers-own-upload) | It cost a download on a lossy link up to a third of its rate. The session cannot tell the client's radio from the relay's uplink |
| The bridge reads its WebSocket's round trip | Not built. An owner has no such socket for a forwarded carrier |
| The relay switches to CUBIC while it has a queue | Not built. That is a fair share for each of up to four matches, and no yielding |
| **The relay drops a datagram when its kernel has retransmitted at a full uplink** | Kept. The session stays the only controller, and takes any loss on an ordered path for the relay's |

The WebSocket crosses the relay's uplink and not the client's link, so its `TCP_INFO` shows whose loss it is. Delayed acknowledgements raise its round trip by up to 16 ms
on an empty uplink, but raise the deviation as much. At the volunteer's queue the round trip was 18-24 ms above its least, with a deviation of 1-7 ms.

The first version cost downloads on a lossy link that fill a relay by themselves, since their own queue made the radio's loss count.
The last two columns are such downloads, at 3% and 1% loss, each through two relays of 3 Mbit/s with a queue of 100 ms. The runs had 22-58% CPU and at most 0.3% of the packets late.

| The relay drops if the client's hop retransmits, and | Volunteer's share at 25 ms | Mbit/s at 3% | At 1% |
|---|---|---|---|
| Never | 0.24, 0.31 | 3.06-3.46 | 3.59-3.81 |
| The WebSocket has a queue | 0.72, 0.73, 0.77 | 2.12-2.57 | 2.93-3.22 |
| And it has retransmitted in 30 s | 0.65, 0.72, 0.79 | 2.03, 2.58 | 3.09, 3.12 |
| And its round trip less the deviation has not shown 40 ms in 30 s | 0.73 | 2.79, 2.89 | 3.17, 3.53 |
| **And its round trip has not** | 0.68 | 2.81-3.17 | 3.73-3.82 |

*Wrong guesses:* that a transfer does not overflow 100 ms by itself, which BBR's bursts do; and that the volunteer's queue is the more persistent one. A transfer's own was both longer and as persistent.

On seeds that were not used for tuning, the volunteer keeps 0.73, 0.74 and 0.78, against 0.20-0.27 with 0.4.0. At 8 Mbit/s, 20 ms and a lossy user it keeps 0.77 against 0.31.
At a queue of 100 ms it keeps 0.80-0.86, and 0.79-0.87 before (six runs each).

**Still open.** At a queue of 12 ms the volunteer keeps 40%. If the volunteer's own download fills a deep queue of the downlink, the WebSocket shows over 40 ms and the relay drops nothing.
A bridge of the previous release does not yield to the drops: the simulated volunteer then keeps 10% instead of 18%, so bridges are upgraded first.

**Tests.** `TestVolunteerKeepsMostOfAShortQueueBesideAPathOverTCP` has 0.69-0.75, and 0.16-0.20 without the drops. `TestLossOfTheAccessLinkIsNotTakenForARelaysOverflow`,
`TestFilterDropsOnlyAtTheOverflowOfAShortQueue`, `TestOverflowOfTheUplinkDropsOneDatagramToAClientOverTCP`.

The open case is `TestVolunteerKeepsMostOfAQueueOf12MillisecondsBesideAPathOverTCP`, which is expected to fail. The simulation leaves the volunteer 0.17 there.

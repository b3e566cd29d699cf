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

## Open: the relay takes its link's jitter for a queue

**Found by** an independent tester, on real programs. Each user had no UDP, 2% loss and one relay, whose volunteer sent nothing. The table has the median Mbit/s of three users, in one run each with at most 1.2% of the packets late.

| The relay's uplink | Before the drops | With them | Old relay, new bridge |
|---|---|---|---|
| 4 Mbit/s, queue 30 ms, jitter 15 ms, loss 1% (two seeds) | 2.25, 1.88 | 0.61, 0.72 | 2.12 |
| The same with 5 ms and 0.2% | 2.29 | 0.96 | 2.58 |
| The same with 1 ms and no loss | 2.60 | 1.85 | 2.41 |
| 20 Mbit/s, queue 100 ms, jitter 15 ms, loss 1% | 4.76 | 1.25 | 5.05 |

With the default of four relays (10 Mbit/s, jitter 10 ms, loss 0.3%) and 1% loss at the user, it was 6.0 against 7.1 with 0.4.0, and 4.2 against 6.8 for the slowest user.

**Cause.** Jitter raises the smoothed round trip by three times its deviation, and not alike. The WebSocket showed an excess of 13-18 ms with a deviation of 4-6, and 14 with 4 behind the volunteer's upload.
The user's radio supplies the retransmissions. Their share does not separate the cases either, since BBR alone loses 10-60% at a short queue.

| The excess less its deviation must reach | Rows 1 to 4, Mbit/s | Volunteer's share at 25 ms, match before and after the upload's start |
|---|---|---|
| **5 ms** | 0.74, 1.20, 1.91, 1.19 | 0.76, 0.78 |
| 10 ms | 0.73, 2.04, 2.26, 0.82 | 0.51, 0.60 |
| 50% of its peak | 0.72, 1.41, 2.12, 1.06 | 0.78, 0.86 |
| 60% (two seeds) | 1.43-1.50, 2.20-2.22, 2.25-2.32, 2.12 | 0.34-0.43, 0.68-0.79 |
| 70% | 1.68, 2.09, 2.43, 3.19 | 0.41, 0.76 |

Each rule that returns much of the rate takes the volunteer below 60%, so the volunteer's side was kept. `TestJitterOfARelaysLinkIsNotTakenForItsOverflow` is expected to fail.

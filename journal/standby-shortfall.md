# The standby beside a narrow replacement

## The problem

The p99 stall of `standby/bulk` was 3.3-6.9 s, against a target of 3 s and a control of 1.4-1.8 s. [The last attempt](takeover.md#the-standby-as-the-limit) had lowered the p90 and was reverted, since the p99 did not follow.

## Method

A build with an overlay logged every session's windows, rates and path states at both ends every 100 ms. A script joined those with the relays' rates, their other users and the client's offers, around each long stall.
The scenario gives about 80 samples a run, of which three are long, so the search used two harder variants. Each ran two at a time on five cores, with 1-8% of the packets late.

| Variant | Change | Samples a run |
|---|---|---|
| *Fast* | 16 downloads on links of 4-10 Mbit/s, 4 uploads, 36 relays | 45 |
| *Simultaneous* | 14 such downloads and 6 uploads. Every relay in use is lost every 12 s | 170 |

## What the long stalls were

A download at rate R is stalled while it gets under R/4, which is up to 280 kB/s here. Its first new relay delivers after 2.1 s, and at p90 after 2.8 s.

| Class, most frequent first | What the traces showed |
|---|---|
| The standby gave the reader 100-150 kB/s | It had two held requests at first, and 100-250 kB of its bytes were copies of packets that had arrived. The front's queue dropped 3-8%, which cost two round trips each time |
| The replacement was narrow or shared | A relay of 280-480 kB/s with a second user gave each 120-170. The standby was idle meanwhile, and the next relay came 3-6 s later |
| The policy kept a narrow relay | Jitter hid the relays' queues, so it took each for twice its rate. It kept 250 kB/s of an earlier 820 |
| TCP stopped the standby for 1-2 s | The answer to the offer waits in the same connection |
| A second relay was lost too | A spare or a replacement got data for a whole round trip before its hop was checked |

## Changes

The saved rate at the front, the held requests and "new data first" are the reverted ones. The rest is new.

**The shortfall.** The standby carries what new or congested relays lack of half of the session's peak rate. [The first design](fallback-paths.md#in-the-lab) rejected that, because transfers would stay on the front.
They do not: the standby's bytes are part of the next peak, so the target halves every 14 round trips, and needs no timer. A relay without a queue or loss of its own counts with its peak rate.
Without that rule a fade to a quarter moved 8% of the bytes to the standby, and with it 0.4%.

Three faults showed only once the standby carried more:

| Fault | Evidence | Fix |
|---|---|---|
| The standby's TCP hides loss, so a burst on the client's link seemed to be the relay's | Relays' windows fell from 107 to 40 kB while the standby was in use | It is no baseline for loss |
| Concurrent HTTP messages overtake each other after a retransmission | The session counted 2-35% as lost, while the front had dropped nothing | The first loss waits half a round trip |
| A standby that delivered a trickle was never late | 80 kB waited on it for 3 s beside a working relay | Its overdue packets move to the relay |

**Wrong guess: every loss on the standby can wait.** At a front's floor, new data then filled the queue before each retransmission, and gaps rose from under 30 s to 49 s. Only the first loss waits now.

The smaller changes each have a test in the simulator, whose round trip is 0.4 s:

| Change | Before | After |
|---|---|---|
| The bridge checks the hop when an upload pauses, and tells the client on the standby | 0.43 s | 0.37 s to the move |
| It checks a path that takes over in that path's first round trip | 0.63-0.68 s | Under 0.42 s to the standby if the spare is lost too |
| A suspect standby is probed when the relay is lost | 2.9 s | A gap of 1.3 s |
| A report that acknowledges nothing new makes the oldest packet go first | | |
| An upload uses its new relay with the hello | | A round trip sooner |
| A retiring relay stays while its replacement is late | | |
| A new path inherits at most twice the standby's least round trip | Up to 2 s | |
| The trial adds a relay while all together deliver under 70% of the earlier rate | | |
| A broker hedges a first spare after 0.3 s, as it does a resume, and not 1 s | p90 1.34 s | 1.01 s to the second replacement's answer, in 208 offers in the lab |

## Each stage in the lab

These are the downloads' stalls in seconds. A mean moves by about 0.1 s between runs, so only the first two steps are beyond the noise.

| Variant | Build | Samples | Mean | p90 | Over 3 s |
|---|---|---|---|---|---|
| Fast | Before | 73 | 1.74 | 2.87 | 6 |
| | The reverted changes | 65 | 1.06 | 1.82 | 2 |
| | And the shortfall, with up to 12 requests | 156 | 1.04 | 1.78 | 3 |
| Simultaneous, 36 relays | The same | 117 | 1.16 | 1.79 | 4 |
| Simultaneous, 64 relays | And the hop's checks | 117 | 1.15 | 1.88 | 2 |
| | And tail probes, and no pacing in the first window | 116 | 1.14 | 2.30 | 3 |
| | Instead, the whole shortfall at once, and the wait for reordered messages | 240 | 1.16 | 1.81 | 4 |
| | And the policy's and the broker's changes | 250 | 1.11 | 1.82 | 7 |
| | And the baseline, and a window that grows from 110 kB | 235 | 1.12 | 1.69 | 8 |

The shortfall does not move the mean. It removed the stalls of 5-10 s on a narrow relay from the traces, and raises such a download from 187 to over 290 kB/s in the simulator.

## What failed

- **Tail probes** ("Trial: send tail probes on a standby that has taken over a transfer"). Traces showed bursts of loss that took all of a client's requests, after which TCP needed a second. An acknowledgement
  every quarter of a round trip should have repaired that, and gained nothing measurable.
- **The whole shortfall at once.** Up to 230 kB then waited in TCP, ahead of the retransmissions that the reader needed and of the offer's answer. One such answer took 2.3 s.
- **No pacing on the standby** overflows a front that has no rate to spare: a gap of 0.66 s in the simulator, against 0.3.
- **Forgetting the standby's rate at each use, by itself,** left a window of 46 kB when two uses were close together. The shortfall is now its least window.
- **Three quarters of the peak rate** instead of half: a median of 0.94 s instead of 0.81 in `BenchmarkTakeover`.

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
The target halves every 14 round trips, since the standby's bytes are part of the next peak. A relay without a queue or loss of its own counts with its peak rate.
Without that rule a fade to a quarter moved 8% of the bytes to the standby, and with it 0.4%.

**Wrong guess: that halving is enough.** In `volunteer-upload-1mbit` the standby's batches kept the peak up by themselves, and it carried 87-98% of a download whose relay had never been fast.
The peak now counts only as far as relays have delivered it in the last 8 to 16 s. A first version took the session's rate after two round trips without the standby, which still held the standby's bytes.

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

## Results

These seeds were not used for tuning. Each pair ran side by side on five cores of a shared host.

| `standby/bulk`, seeds 111-113; 51-67% CPU, 5-14% late | p99 by seed, s | p50; p90 of all | Over 3 s | Control p99 by seed | Slots | Standby bytes after start-up |
|---|---|---|---|---|---|---|
| eab18fc4 | 2.6, 7.4, 42.8 | 1.22; 2.60 | 19 of 240 | 8.4, 2.1, 6.3 | 1.00-1.05 | 4.3-6.7% |
| These changes | 2.5, **3.9**, 2.3 | 0.96; 1.70 | 1 of 241 | 1.5, 1.4, 2.3 | 1.01-1.04 | 3.8-5.1% |

Four earlier pairs, with builds before the bound on the peak, had other work on the same cores and 6-16% of their packets late. They gave 4.2, 3.7, 5.0 and 3.1 s, against 3.7, 4.1, 4.2 and 5.1 s.
Uploads gained little: a mean of 1.29 s against 1.41.

| One run each, unless stated | Before | After |
|---|---|---|
| `bulk` with five users and Chromium relays, longest stall | 4.08 s of 15, with eab18fc4 | 1.83 s of 10 |
| 24 mobile users at 1.5-2 Mbit/s, a third of the relays lost at once: p90; p99. A tuning seed with an early build, and a new one | 2.4; 4.2 and 2.1; 4.5 s | 1.6; 2.5 and 1.6; 2.5 s |
| `third-lost` at half of its size, p99 | 1.30 s | 1.14 s |
| `site-loss` at half of its size, p99 | 1.31 s | 1.40 s |
| `lossy-download`, four runs | 10.6-11.8 s | 8.3-10.1 s |
| `good-download`, two runs | 29.8, 30.9 s | 29.0, 28.1 s |
| The volunteer's share of its uplink at a queue of 25 ms, two runs; of 100 ms | 0.66, 0.72; 0.80 | 0.70, 0.74; 0.79 |
| The same at 1 Mbit/s, four runs | 0.60-0.72 | 0.73-0.77 |

Except in the first row, "before" is ac8013b6, and "after" includes other changes of the same days.

**Cost.** In the *fast* variant the standby's share rose from 2.4% to 4-6%. A relay behind a queue of 0.5 s is often late, and each time the standby now spends its saved rate.
It carried 71-87% of the bytes in `volunteer-upload-1mbit`, against 26-64%. [A later bound](bugs/standby-outruns-a-queued-relay.md) undid that.

The 16 s apply to each slowdown, not to a transfer. An independent tester cut every relay from 4 Mbit/s to 600 kbit/s for 8 s of every 12. With one match the standby carried 44% in two runs, against 17-21% with ac8013b6,
and the download gained 20-30%. With several matches it carried 27% against 1.5% in one run, and the download gained half.

## What stands in the way of 3 s on every seed

A run's p99 is its worst sample, so that needs under about one such stall in 500, and the control exceeds 3 s twice in 600. These were left in the traces:

- TCP delivers nothing or 40-100 kB/s for 1-3 s after bursts of loss. The offer's answer waits behind that, so the relay comes after 3-3.5 s. A second connection for signaling was not tried.
- A second or third relay is lost within seconds.
- The policy keeps a relay that has about 0.6 of the earlier rate, and another user or the link's loss then halves that.

## What failed

- **Tail probes** ("Trial: send tail probes on a standby that has taken over a transfer"). Traces showed bursts of loss that took all of a client's requests, after which TCP needed a second. An acknowledgement
  every quarter of a round trip should have repaired that, and gained nothing measurable.
- **The whole shortfall at once.** Up to 230 kB then waited in TCP, ahead of the retransmissions that the reader needed and of the offer's answer. One such answer took 2.3 s.
- **No pacing on the standby** overflows a front that has no rate to spare: a gap of 0.66 s in the simulator, against 0.3.
- **Forgetting the standby's rate at each use, by itself,** left a window of 46 kB when two uses were close together. The shortfall is now its least window.
- **Three quarters of the peak rate** instead of half: a median of 0.94 s instead of 0.81 in `BenchmarkTakeover`.

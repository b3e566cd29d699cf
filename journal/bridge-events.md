# Fewer events per user, and bursts of carriers

## Problem
After [the event loop](bridge-event-loop.md) a bridge still took 3.6 cores per 10,000 users at 1,300 users (target 2.5), 3.0 at 4,000 (2.0), and 8.5 messages
per user-second (8). The profile was flat, so I counted the session's events by cause. Per user-second, 2.3 chunks of data caused:

| Event | Rate |
|---|---|
| Timers of early resends; of sweeps, that sent nothing | 2.3; 0.5 |
| Copies of a chunk's last packet, most with an acknowledgement of their own | 0.8 |
| Second acknowledgements of a 6,000-byte chunk | 0.7 |
| Window updates | 0.3 |

## Each change by itself
Figures are from `bridge-load` with two cores on 32-core AMD EPYC virtual machines. Each position in a row is one simultaneous pair; compare only within a pair.
The first three rows had 44-64% host CPU, much of it stolen, as had the first pair of the fourth.

| Change | Cores before | After |
|---|---|---|
| An acknowledgement runs the review, and any event a sweep that is nearly due | 4.69, 4.93, 4.38 | 4.55, 4.70, 4.29 |
| The slot index reads a session when its paths change, not twice a second | 4.55, 4.70, 4.29 | 4.43, 4.63, 4.22 |
| Outside bulk, an acknowledgement waits up to 11 ms for the rest of its chunk (0.4 fewer messages in) | 4.43, 4.63, 4.22 | 4.37, 4.50, 4.02 |
| A busy loop collects timers on other wake-ups: 0.11 alarms per user-second, not 0.71 | 4.87, 3.68, 3.84 | 4.64, 3.53, 3.64 |
| Links on the loop: forwarded route, both nodes | 11.9, 11.2, 10.6 | 7.0, 6.8, 6.4 |

The copies went with [the congestion rules that gained nothing](session-congestion-control.md). That removed about 1.2 messages; its CPU was not measured alone.
The session's changes left the simulated stall of mobile audio alone: p99 1.10 s before and 1.08 after, as means of six sets of 400 losses.

Alternating with 8e9c724, host CPU 4-14%:

| | Before | After |
|---|---|---|
| Cores at 1,300 users | 3.76, 3.80, 3.39 | 2.88, 2.86, 2.95 |
| Cores at 4,000 | 2.99, 3.04, 3.18 | 2.30, 2.29, 2.47 |
| Messages at 4,000 | 8.6, 8.6, 8.6 | 6.7, 6.8, 6.8 |
| Chat p99 in the surge at 1,300; at 4,000 (ms) | 53, 57, 56; 109, 240, 192 | 57, 56, 49; 59, 36, 45 |

**The cores are still missed**, at 2.6 and 2.1 times the roofline of 1.1. In the profile, sending is 18%, receiving 9% (half of it TCP's own acknowledgement),
and scheduling and polling 14%. The rest is spread over dozens of functions that each first touch one object.

Links on the loop have a price. A ping beside a forwarded download of 2.5 Gbit/s takes 3 ms instead of 1, and 300 arrivals among 3,000 forwarded users take 1.35 s
at p99 instead of 0.95 (two runs). Fewer calls per turn gave no clear gain, on a disturbed host. On saturated hosts, forwarded runs lost paths with either design.

## What failed
| Attempt | Result |
|---|---|
| A tick of 0.9 ms | 4-7% dearer |
| Sockets removed from the runtime's poller; with a tick of 0.7 ms; of 2 ms (two disturbed runs) | 1-3% cheaper; 4% cheaper and 2 ms more for chats; 6% dearer. I had expected 12% |
| About 17 objects of a carrier and its session embedded in their owners | 3-4%, for fields and initializers in five packages. Not kept |
| Profile-guided optimization | No gain |
| `MADV_COLLAPSE` on the heap | Between 2% dearer and 8% cheaper in six runs. Left to the host's setting |
| Window updates every 32 KiB | 0.1 fewer messages, and under 1% |
| Holding a chunk's acknowledgement for 30 ms | On mobile links the sender split more chunks |

## Bursts
One probe that was 40 ms late closed [the gate](bridge-overload.md) for 2 s, and a burst makes probes late by itself. The bridge then admitted one connection per 6 ms of
its CPU time, beside idle cores. Here 800 users arrive while 1,300 open a stream, on four cores. Times are p99 in seconds; the first of each three was disturbed by the host.

| Step (cumulative) | New user | Chat |
|---|---|---|
| Before | 2.76, 2.10, 1.71 | 2.04, 0.17, 0.13 |
| The gate closes only after a second of late probes | 2.95, 0.44, 0.54 | 1.95, 0.16, 0.18 |
| Each accept waits up to 2 ms for the loop's queue | 2.18, 0.49, 0.76 | 1.59, 0.09, 0.12 |
| and yields to the run queue | 0.67, 0.61, 0.55 | 0.12, 0.05, 0.12 |

Yielding alone left chats at up to 1.2 s, and a second handshake worker gave no clear gain.

`starved-bridge` then took more matches in five of seven pairs. About half of a starved process's probes are timely, so a late one now counts six times if the process had under a quarter
of a core. That scenario is too noisy to prove the cure. At 94% host CPU it took 129, 179 and 165 matches against 99, 166 and 93, and one of the new runs broke three streams.
In nine shortened runs each at 77%, it took 164 on average against 188, exceeded its limit of 200 twice against five times, and broke no stream.

## Left
On a saturated host, a bridge took the emulated network's delay for a congested link. The first share and its ceiling come from two samples of deliveries, which were
nearly zero, so the share fell to 1,500 B/s. It grew by 1-8% a second for 8 s, and reached 10 kB/s after 15 s.

## A second attempt, for 1.8 cores
The next target was 1.8 cores and 0.5 GiB at 5,000 users. Users without a spare take 2.4 to 2.6 cores and 0.46 GiB, against 2.6 to 2.8 and 0.65 to 0.69 with one
(three runs each, not alternated, host CPU 12-21%). **The cores are missed.** A third of the profile is system calls, most of them sends, so only fewer messages would help.
Prototypes of these reached 1.6 to 2.3 cores:

| Not adopted | Gain | Reason |
|---|---|---|
| Acknowledge after 250 ms | 11% | A lost relay is noticed later, which adds to every stall |
| Read one-way flows of 4 KiB/s or more every 400 ms | 10% | Audio gets 190 ms more delay, and gaps of 400 ms |
| No `setsockopt` after small reads | 4%, within the noise | The limits for slow readers depend on it |

The loop's locks matter only when eight cores are saturated, which takes about 30,000 users on one bridge. `BenchmarkSaturatedLoop`, alternated on an idle host, in µs for a task:

| Cores | 1 | 4 | 8 |
|---|---|---|---|
| As it is | 10.7, 11.0, 10.8 | 2.91, 2.92, 2.93 | 1.54, 1.65, 1.54 |
| Up to four tasks for each lock (not kept) | 10.7, 10.7, 10.7 | 2.89, 2.85, 2.90 | 1.54, 1.52, 1.54 |

Eight cores thus give seven times the rate of one. A loop for each core gained 9 to 26% in a prototype. It would tie each session's sockets to one loop, and was not built.

## A third attempt
A trace of 400 users gave the messages for each user-second: 2.65 with downloads' data, 2.2 acknowledgements of those, and 1.4 for chats. One exchange of a chat takes twelve: the data and a copy each way, two acknowledgements and three probes with their replies.
Those find a lost relay, so they stay. The profile was as flat as before. About 45 objects lie between a carrier's socket and its session, and most functions' time is the first touch of one.

Each row is one simultaneous run on a host that was 34 to 61% busy with other work, which raises all figures by a third or more. They are cores for 10,000 users.

| Change | Users | Before | After |
|---|---|---|---|
| The two `setsockopt` around a destination's read are raw calls, inside the read's lock | 700 | 5.19 | 4.64 |
| The loop's extra workers wait between runs, and keep their stacks | 700 | 4.64 | 4.42 |
| Prefetching every line of those objects before a task runs (d69f53ae, removed by db5daf87) | 3,000; 800 | 3.75; 4.83 | 3.41; 4.60 |
| The same for the first four lines of each | 3,000 | 3.59 | 3.18 |

**Wrong guess: the cost of those `setsockopt` was the calls.** They were 2% of the profile. But an ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs.

**Prefetching works, and was not kept.** It turns a chain of cache misses into one batch. But the largest objects, the ciphers and the descriptor, are private to the standard library.
The prototype found them by reflection, without their locks, and told them from shared objects by a list of names. It also took 0.04 GiB more.

Letting a task wait 3 ms instead of 1 for a second worker, with longer time slices, took 2.62, 2.50 and 2.46 cores against 2.76, 2.54 and 2.67 (5,000 users, simultaneous, host CPU 55-59%).
It raised a chat's median from 3.3 to 6.1 ms, and was not kept.

**The target of 1.8 cores is still missed.** The two kept changes save wake-ups, which a fuller bridge has fewer of. At 5,000 users they are within the spread of 0.3.2, and at 6,700 about 8% below it, on a less busy host.

### An idle bridge
With 12 bridges, an idle one took 3.0% of a core and 1,200 context switches a second. Its 64 health probes a second, the reports and each link's check of silence all woke it apart.
They now fall on multiples of the wall clock, and accepted links use raw calls: 1.6% and 220 (one run each).

### A lost third, by the standby's route
`bridge-load` now creates an arrival's session over a standing link, and then dials its relay. On two cores, 1,500 arrived while 3,000 others each opened a stream.
The node then counted as starved, and allowed one handshake for each 4 ms of its CPU time. A handshake takes 0.4 ms, and all were a tenth of the burst's 7 CPU-seconds. That throttle now applies only below one core.

| New user, s (host 37-52% busy) | p50 | p99 |
|---|---|---|
| With the throttle | 4.4, 3.3 | 5.2, 5.5 |
| Without | 2.8 | 4.4 |

The rest is the burst's own work, on the one core that the steady load leaves. With the target's traffic, three alternating runs had a p99 of 3.1, 3.1 and 3.6 s, against 4.8, 2.5 and 3.3 s for 0.3.2 on a less busy host. That shows no clear gain.

## At half size, on the final code
With 2,500 users on two threads that shared four cores with the generator, a bridge took 2.12, 2.24 and 2.23 cores for 10,000 users, alternating with 2.52, 2.60 and 2.48 for 0.3.2. Which change gained that was not isolated.
A profile of a burst was as flat as before, so no further attempt was made.

# Taking over after a relay loss

## The problem

With a standby, the p99 stall was 5.1-9.6 s in `standby/bulk` (target 4), 1.41-1.59 s in `site-loss` (1.5) and 1.05-1.21 s in `no-spare` (1.2).
A build that logged each session's windows, rates and path states every 100 ms showed what limited the worst samples.

| Cause | Evidence |
|---|---|
| Data moved 0.4-0.55 s after the loss | The margin and the holdoff must outlast a burst of loss on the client's link |
| The standby's first round trip delivered nothing new | The resend began half a round trip back. The relay is 20 ms from the bridge, so 100 kB of that had arrived |
| The standby carried 120-150 kB/s of its 250 | A TCP retransmission delays both directions. That passed for a volunteer's queue, and the window stayed at 60 kB for the rest of the session |
| A replacement idled for a round trip | Data waited for its confirmation, although the standby kept the session confirmed |
| The second replacement needed 3 s to reach its rate | It started with 12 packets |
| One stall of 54 s | A new relay's handshake lost four probes. That bounded all UDP paths to 29 kB/s of 600, with a growth of 1% a sample |
| One gap of 1.9 s | A queue at the relay passed for a throttled uplink, which limits the standby to 3 KiB an acknowledgement |
| An upload kept a queue of 0.9 s on the standby | Packet pairs over TCP made it look like another flow's |
| Every other stall over 6 s | The download was left on a narrow relay, or on one that it shared while half of the pool was idle |
| Light flows, 1.7-2.1 s | TCP lost the standby's first responses, and nothing followed them. The front now sends a PING after such a tail |

`site-loss` had not regressed. Its p99 is the third worst of 300 samples, and each of those is a TCP loss on the standby.

## The floor

With a round trip of 0.4 s, the bridge can know of a silent loss after the hop's round trip and a delayed acknowledgement: 0.1-0.13 s. Resent data takes as long as the lost data would have,
so that is the gap. A light flow's stall is then the control's, about 1.1 s at p99, because the formula takes the worst of 10 s on a lossy link.

A download at rate R has a deficit of R/4 times the gap. The standby's 230 kB/s repays it only if R is under 900 kB/s, and slowly near that. A relay's first byte arrives after the client
has noticed (0.35 s), an offer (1.3 round trips), ICE and DTLS (2) and the attach (1): 2.1 s. The fastest downloads of the scenario therefore cannot do better than about 2.5 s,
and one loss in the handshake or on the standby adds 0.5 s each.

## Changes in the session

`BenchmarkTakeover` drops the packets that have not passed the relay; the older simulations drop only what is sent later, which hid the second cause. It has 450 losses of downloads on mobile links.

| Download stall, s | p50 | p90 | p99 |
|---|---|---|---|
| Before | 1.04 | 2.37 | 3.56 |
| **All changes** | 0.83 | 1.74 | 2.58 |
| Without the check of the hop | 0.99 | 1.93 | 2.83 |
| Without the resend from the hop's round trip | 0.89 | 1.89 | 2.98 |
| Without data before the confirmation | 0.85 | 2.14 | 3.05 |
| With a takeover window only for the first relay after a standby, as before | 0.85 | 1.72 | 2.57 |
| With the whole missing window instead of half | 0.96 | 1.80 | 2.59 |
| That, with twice the limit | 1.13 | 2.22 | 2.87 |

Uploads went from 1.10, 1.48 and 2.41 s to 1.02, 1.44 and 1.99. Audio stayed at its control of 0.53, 0.7 and 0.9-1.2 s. A p99 here moves by 0.3 s with any change.

The general takeover window gains nothing in this simulation, whose first relay is never shared. It stays because it replaces a special case, and serves a second replacement and a spare that has never carried data.
The simulated TCP hop has no congestion window, so the standby's false yielding does not show either. In the lab its window went from 56-90 kB to 110-180 kB.

**The hop.** A relay's host acknowledges TCP segments without crossing the client's link, so its silence needs no holdoff. The check is one `getsockopt`, and runs only once a reply is 30 ms overdue.
A frozen tab, a censor and a channel that another bridge forwards give no such sign, and keep the old timing.

**Wrong guess: add the forward queue to the hop's round trip.** A download's queue is mostly behind the relay, so 120 kB were resent that had arrived, and the gap was 0.56 s instead of 0.28.

**Tried and dropped: ignoring heavy loss that spans under 120 ms.** Mobile downloads were bounded for 2.0% of the time instead of 6.7%, and their worst hundredth rose from 0.68 to 0.73 of the link.
But an overflow at a relay's short queue is such a burst too: a volunteer's upload kept 0.54 of 1 Mbit/s instead of 0.57. Only a handshake beside the standby is ignored now.

## With a spare

A packet that the link lost just before the relay vanished holds up the reader until the client acknowledges that path on another. It did so with its probe, which it does not send while
a window update is in flight, so the report took 0.4-0.6 s on a clean link. It now reports once the path has been silent for 80 ms, which takes 0.3 s.

| p90 of a full download's stall, in s | 600-1,200 seeds | The 100 of `TestLossOfARelayWithASpareStallsBriefly` | Cost |
|---|---|---|---|
| Before | 0.97 | 0.95 | |
| After 100; 80; 60 ms | 0.95; 0.92; 0.93 | 0.99; 0.93; 1.08 | At 80 ms a narrow upload fell from 0.84 to 0.78 of its link |
| 80 ms, and the time of 12 KiB | 0.90 | 0.88 | A long path's startup took 2.5 times as long, since such a report gives no samples |
| That, and the sender ignores it while the path is on time | 0.93-0.96 | 0.84-0.90 | |
| **Instead, no report in a transfer's first 2 s, or on a throttled link** | 0.90 | 0.88 | None measured |

A p90 of 100 seeds moves by 0.06 s with any change. The rest is random loss at half of the rate, as in the control.

## The replacement relay

These are runs of `standby/bulk` on a quiet host. Its p99 is the worst or second worst of about 90 samples.

| Build | p99 by seed, s | The outliers |
|---|---|---|
| Before | 7.9, 5.1, 9.6 | |
| The changes in the session | 19.8, 3.6, 5.0 | A relay of 2-3 Mbit/s, shared, and a trial that kept only it |
| Both offers at once; a spare takes the least loaded relay; the trial goes on until one relay has 60% of the old rate | 5.6, 3.3, 14.7, 4.4, 3.8 | Relays of 2 Mbit/s with three users |
| A relay with two matches comes after the others | 5.2, 4.1, 3.6, 2.9 | An upload of 30 kB/s with a gap of 3.4 s, on a delayed host; a download of 166 kB/s whose new relay slowed |

A resume prefers the newest poll, since its relay is the likeliest to be alive. That is the relay which has just been matched, so resumes packed onto a few relays while half of the pool was idle.
Idle relays first for every resume was not built: in this scenario a third of their polls are dead, and each costs 0.3 s. The changes of this table were not measured apart.

## A throttled uplink

At 10 kbit/s a download stalled for 35-40 s after it moved to its spare. The window counted at most 250 ms of a pause, while acknowledgements were up to 1 s apart, so the spare stayed at 90 kB/s.

| Simulated stall at 10 kbit/s, s | p50 | p90 | p99 |
|---|---|---|---|
| Before | 3.96 | 7.93 | 17.7 |
| The changes above | 4.08 | 5.21 | 20.1 |
| And the window covers the requested delay | 3.44 | 4.53 | 4.91 |
| **And pacing stays at 90% of the capacity** | 2.88 | 3.94 | 4.57 |
| And the window is that rate's at once | 2.93 | 5.48 | 6.19 |
| That as a floor, with the higher of two capacity estimates | 2.47 | 4.36 | 6.17 |

The pacing limit came from the lab. One acknowledgement a second covers 1,000 packets in at most 32 ranges, so an overflow of 10% made 24-38% count as lost.
Two paths on one link each measure half of its capacity, which is why the last two rows did not help.

**What remains is the link.** The rendezvous for the next spare fills it for 4-5 s, in which few acknowledgements pass, so a download on a fresh spare took up to 11 s to recover in the lab.
If both relays are lost at once, the client needs 7-10 s to be sure on such a link, and then a TLS handshake with a front and a rendezvous: gaps of 11-32 s. The formula then counts a minute or more.

## Bytes per payload byte

`good-download` has a floor of 1.131: 1.104 for headers, 0.018 for the relay's TCP acknowledgements and 0.009 for the session's. Nearly all of the rest is resent data.
A bridge that uses BBR pauses each relay's connection for 200 ms every 10 s, to measure its round trip. The path is then late, and its window moves to the others.
That was left alone: CUBIC would limit a distant relay at 0.1% loss, and data that waits 200 ms should move.

## Afterwards

Reports of a stopped path cost a pausing link 2% of its rate in simulation (0.84 against 0.86), so a pause of all paths now causes none.
Three lab runs of `throttled-uplink-churn` had longest stalls of 9.4, 13.5 and 15.1 s. Earlier builds of this work had 61, 85 and 31 s. In the first two that client lost both relays at once; the third had a gap of 11 s that was not traced.
Runs of `stall-spare`, `stall-single`, `stall-bulk`, `heavy-loss` and `shared-link` shared three cores, had 9-43% of their packets late and missed every target. `shared-link` alone then gave 40, 41 and 49% beside BBR.
`heavy-loss` alone gave 0.75, 0.53 and 0.80 of BBR at 88% CPU, so it needs a quiet run. The simulated cases with heavy loss did not change.

## The standby as the limit

`standby/bulk` still missed its 4 s. Traces of both endpoints showed that the standby delivered far less in order than its 250 kB/s.

| Cause | Evidence | State |
|---|---|---|
| A loss sample spanned the idle time between two uses | The standby was bounded to 4-7 kB/s, and the stall was the whole rendezvous: 2.6-4.4 s. An old cut also left its window at 67 kB | Fixed: each use starts without those limits |
| Two held requests carry 15-30 kB in the first round trip | The front's queue of 64 KiB dropped 5-10%, and each drop held up the reader for two round trips | Tried |
| 250 kB/s is a quarter of the fastest downloads | They repay their deficit only on a new relay | Tried |
| Until the client's report arrives, packets that have passed the relay are resent too | 520 kB on the standby gave the reader 183 kB | Tried |

These runs had 18 downloads, one upload and 38 relays, on four cores at 37-55% CPU. Each has 52-76 samples of downloads, and its mean moves by about 0.1 s.
*Polls* are up to six held requests, *queue* is up to 256 KiB at the front, and *burst* lets a carrier save its rate for 4 s.

| Build | Seeds | Mean stall, s | p90 | Longest |
|---|---|---|---|---|
| Before | 1, 2 | 1.80, 1.26 | 3.7, 2.2 | 6.7, 3.0 |
| Queue and burst | 2 | 1.17 | 2.0 | 3.9 |
| And polls | 2 | 0.96 | 1.7 | 2.7 |
| And 12 held requests of 28, which would cost a front 40% of its carriers | 2 | 0.86 | 1.3 | 1.6 |
| Instead, responses of 30 KiB | 2 | 1.10 | 2.0 | 3.6 |
| That, and the fix | 1, 2, 3 | 1.19, 0.98, 1.10 | 2.0, 1.9, 2.4 | 4.9, 2.6, 3.2 |
| That, new data first, and a window gain of 1.25 | 1, 3 | 1.12, 1.03 | 1.6, 2.1 | 7.5, 2.4 |
| Only the fix and new data first | 1, 3 | 1.54, 1.42 | 2.8, 2.3 | 6.6, 4.4 |
| The candidate: polls, queue, burst, the fix and new data first | 1, 3 | 1.01, 1.04 | 1.6, 1.6 | 4.3, 4.0 |

**Wrong guess: larger responses are as good as more requests.** Their packets arrive together, so the capacity seemed unlimited, the window doubled, and 0.7 s of data queued ahead of the new relay's.

In `BenchmarkTakeover`, new data first took a download from 0.83, 1.74 and 2.58 s to 0.75, 1.43 and 2.41 s. Where a path is cut beside the client, the older packets are lost too, and the median of `s/bulk` rose from 0.12 to 0.22 s.

**The candidate was reverted, because it did not improve the p99.** With the fix it lowers the p90 of downloads from 2.8 to 1.6 s, but as many samples exceed 4 s: 5 of 296, against 3 of 232.
That leaves out one run with overloaded bridges, which is the last case below.

| The whole scenario on 32 cores, seeds 1-3 | p50, s | Longest, s |
|---|---|---|
| With the fix | 1.20, 1.04, 1.12 | 4.5, 3.3, 3.7 |
| The candidate | 1.07, 0.87, 0.97 | 3.6, 3.4, **13.1** |

A fourth pair on a loaded host had 5.0 and 12.2 s. Neither long stall has logs, so the candidate is not cleared of them. Three traced runs of seed 3 had 5.5, 4.9 and 11.3 s, and their traces point to other causes:

- After a pause of the host, the client's uplink seemed throttled, which limits the standby to 30 kB/s for many seconds.
- Another user's replacement took the same relay, and the policy's trial for a slow match needed 4 s.
- Both bridges reported overload, which keeps data off the standby, and two relays vanished within 4 s. The client's report of the first never arrived, so its whole flight was resent.

The commits are "Send a transfer's new data before packets that have passed a lost relay", "Let the standby carry a fast download until it has a new relay"
and "Try standby responses of 30 KiB with a fixed window gain". The next step for the p99 is the narrow or shared replacement, and then these again with the logs of every run.

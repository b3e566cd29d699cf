# Congestion control for recovery traffic

**Problem.** 200 chat users shared an uplink of 1 Mbit/s with a queue of 0.5 s, and used 0.45 of it. After a cut of 10 s they offered it 5 Mbit/s without end, and 11 to 28 streams broke
([the report](bugs/shared-uplink-collapses-after-outage.md)). Every remedy had its own timer, and each one's failure started another.

**The limit.** Each user has 625 B/s, of which 350 are free. What waited through the cut is about 1 kB for each, so the link could be normal after 3 s.
A standby's dial and attachment cost about 5 kB, and a rendezvous as much. For all users either takes 15 s of the free capacity. So the old paths must recover alone, and the rest must be spread over a minute.

## Options

Real clients, one run each. Each row adds to the one before. The rates are what the clients offered, in Mbit/s.

| Change | After 2 s | After 15 s | After 30 s | Normal after |
|---|---|---|---|---|
| None (0.4.0) | 10 (mean of 10 s) | 8 | 7 | Never |
| Padded proofs back off, and need an acknowledgement | 8.7 | 5.9 | 4.5 | Never |
| The policy's budget, and cancelling at the link's return | 4.7 | 2.0 | 1.1 | 40 s |
| An offer restarts 1 s after STUN returns | 4.5 | 1.8 | 1.4 | Not in 40 s |
| No withdrawal of an offer that the outage lost; delays by the whole debt | 2.5 | 0.9 | 0.5 | 15 to 20 s |
| A relay counts as live for 3 s after a packet | 2.6 | 1.2 | 0.6 | 20 to 25 s |
| The session's margin of 1 s, without copies | 1.4 | 0.7 | 0.6 | 7 s |
| The first change is replaced by the existing pace of 400 B/s (chosen) | 1.5 | 0.5 | 0.6 | 7 s |

## What we got wrong

- **Padding was the largest part of the traffic, and not its cause.** The large packets that went missing were offers inside the session, hellos of new paths, and those of second sessions.
- **The worst action was a redial.** In the first second after the cut, 75 clients found their relay live and their owner silent for 10 s, and told the relay to leave it. That ended the one path that was about to work.
- **Cancelling was not free.** Each cancelled offer was withdrawn, which dialed the front again: 200 handshakes in one second.
- **Backing off the proofs failed twice.** With small acknowledgements, a path that drops only large packets looked healthy to the peer: the client broke after 110 s, and the server after 65.
  With acknowledgements withheld until the next proof, a download behind a policer lost its path, and one simulated session broke.
- **Counting attempts would not work.** A client makes only three in a cut of 10 s, since each waits long. The budget therefore shrinks with time.
- **A broker's reply must not clear the debt.** It can arrive before the old relay's first packet, and then allows that redial.

## Decision

The policy has one budget for every attempt that costs a handshake ([the rules](../docs/client-policy.md#the-recovery-budget)). Probes, padding and copies are limited in the session, by the same signal: the length of the outage.
One counter of bytes for both was rejected. The session's engine is deterministic and runs at the bridge too, and TCP's retransmissions, which were a third of the load, are not visible to either.

**Result.** In the full test no stream broke, where 27 had. The link was offered 0.81 Mbit/s in the first 10 s after the cut, and the p99 of chat was 0.13 s in the next 10 s.

**An ordinary relay loss.** `bench/standby/no-spare.yaml` with 30 clients, 80 s and a half-life of 20 s, beside 0.4.0. The new build also has other changes since that release.
Each run has 55 to 105 losses, so its p99 is its longest or second longest stall. The host was 20 to 57% busy, and under 0.05% of the packets were late in the runs where we read that.

| Seed | p50, s: 0.4.0; new | p99, s: 0.4.0; new |
|---|---|---|
| 1 | 0.60; 0.61 | 1.08; 1.80 |
| 1 again | 0.59; 0.62 | 0.96; 1.13 |
| 2 | 0.64; 0.65 | 1.07; 1.05 |
| 3, twice | 0.58; 0.57 to 0.58 | 0.92; 1.25 |
| 4 | 0.60; 0.57 | 1.41; 0.96 |
| 5 | 0.57; 0.55 | 1.01; 0.84 |

The longest stalls were not traced. With seeds 1 to 3, both builds had 0.96 to 0.99 slots per session, and 10 to 13% of the bytes on the standby.

A link that returns without a queue [clears the budget](bugs/recovery-budget-delays-the-spare.md).

**What it does not cover.** A client without a live relay is not slowed, because its attempts are all that it has. In two runs the link was narrowed while 200 starved clients were still starting, and then cut. It was offered 3.5 Mbit/s 40 s later, and two streams broke in one of them.

**On a quiet host.** 0.4.0 and 9c50601e ran alternately, three times each, with both scenarios side by side on 32 cores. The host was 20% busy, no packet was late, and no stream broke.
A run has 194 to 273 losses. Both builds used 0.98 slots a session, and the standby carried 6 to 9% of the bytes.

| `bench/standby/` | p99, s: 0.4.0 | New | Control: 0.4.0; new |
|---|---|---|---|
| `third-lost.yaml` | 1.22, 1.30, 1.63 | 1.25, 1.13, 1.08 | 1.12-1.19; 1.22-1.25 |
| `site-loss.yaml` | 1.15, 1.27, 1.34 | **1.70**, 1.36, 1.23 | 1.23-1.40; 1.16-1.22 |

The bold run misses the target of 1.5 s. The ranges overlap, so three runs show no change either way.

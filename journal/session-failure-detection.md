# Detecting a lost path

This entry is about the first transport, with a reliable stream under each path. [datagram-session.md](datagram-session.md) replaces it.

## Problem
45% of relay losses are silent, and a healthy lossy path is silent for an RTT after every packet loss. Reacting late is the stall;
reacting early costs bytes, or a relay slot.

## Each mechanism alone
`stall-spare` with 14 downloads at 100 kB/s, 58 s, about 50 samples per run, three seeds, host CPU 40-50%. Seconds.

| Build | Silent p50 | p90 of all | Worst signalled | Cost | Visible to a censor |
|---|---|---|---|---|---|
| Everything | 0.44, 0.41, 0.45 | 0.53, 0.52, 0.56 | 0.34, 0.31, 0.28 | | |
| No reinjection before a path closes | 6.4, 7.0, 3.5 | 8.5, 9.9, 9.1 | 11 | no measurable bytes | nothing new |
| No warm-up copies on a new spare | 0.49, 0.45, 0.46 | 0.60, 0.67, 0.54 | 0.42, 0.66, 0.45 | 32 KiB per spare | a short burst |
| No STREAM_ACK | 0.47, 0.51, 0.53 | 0.56, 0.61, 0.70 | 0.67, 0.41, 0.29 | about 7 bytes per acknowledgement | nothing new |
| No spare (`stall-single`) | 2.49, 2.46, 2.49 | 2.55, 2.53, 2.54 | | one slot | a second peer, which also discloses a second relay |

Warm-up and STREAM_ACK address one effect: after a loss the spare began in slow start, and spent its first round trips on data that
had arrived but whose acknowledgement was lost. Each gains about 0.05-0.1 s, close to the spread between runs.

## What was tried
- **Receiver's detection.** Probing after 250 ms with a 400 ms margin gave a no-spare p99 of 3.6-5.2 s at a relay half-life of 45 s.
  150 ms and 300 ms detect in 0.62 s. The p99 is 2.8 s at a half-life of 5 min; the two scenarios differ, so this is not that
  change's gain alone. The gap is 1.75 s, and the new carrier's slow start adds 0.7 s under the stall's definition.
- **Reinjection from a slow path.** Reinjecting at the expected delay plus the margin duplicated 10% of a lossy download and 18% of a
  slow one, since every loss doubles the delay for a while. Factors of 0.8 and 1.5 gave 1.26-1.28 and 1.14 relay bytes per byte on
  lossy, and a worst bulk stall of 1.10-1.35 and 1.46-1.71 s. We chose 1.5.
- **A trickle counts as silence.** The guess was that long bulk stalls come from a path that delivers very little after an SCTP
  timeout. A path below a third of its rate is now late. The p99 of `stall-bulk` stayed at 1.7-1.95 s, so the guess is unconfirmed.
  The longest gap there is 0.8 s, and signalled losses are as bad as silent ones, which points at the replacement path's slow start
  overflowing its relay's queue, not at detection. A smaller cap (gains 1.15 and 1.6) gave 0.93-1.37 s in 58 s runs, but cost 2 s on `slow`.
  [bulk-stalls.md](bulk-stalls.md) has the cause and the fix.
- **Idle probes.** Two paths probed every 10 s would exceed 250 B/s beside Chromium's ICE checks, so a spare is probed every 20 s.

## Toward three round trips
The virtual-time test of [bulk-stalls.md](bulk-stalls.md), with two paths, 100 kB/s in bursts every 100 ms, and 240 or 480 losses. Each row adds
one change. Seconds.

| Change | p99 of all | Silent p50 | Announced p99 | Relay bytes per byte |
|---|---|---|---|---|
| Before | 0.59 | 0.44 | 0.20 | 1.189 |
| Late after a third of the RTT + 60 ms, instead of 1.25 RTT + 60 ms, unless copies are scarce | 0.42 | 0.26 | 0.21 | 1.192 |
| Delayed acknowledgements cannot raise the minimum RTT; it had crept from 178 to 240 ms on the less used path | 0.35 | 0.16 | 0.21 | 1.191 |
| A margin 30 ms shorter (not kept: no gain in the tail, and less room on a busy host) | 0.35 | 0.14 | 0.19 | 1.192 |
| A retiring path's data is not copied; the copies had filled the spare's small window | 0.35 | 0.20 | 0.10 | 1.189 |

The short margin is cheap on lossy paths too, because their recent gaps raise it. A build that also paced such flows, and warmed its spare
less, doubled the announced exits' median, so only a saturated session paces.

**Audio starved its own reinjection.** Audio frames are interactive and may exceed a path's cap, but their copies could not. On a spare
that was slow enough to stay at its cap, the missing bytes waited until a third path arrived: 5.5 and 6.8 s in 2 of 338 drawn links. Copies now
get the same room, and the worst was 2.0 s. Eight of those links still lag by over a second at some point.
One run of `scale` then had 1 audio underrun where an earlier one had 25, but its p99 with a spare was still 3.3 s (74 samples in all).

## Wrong guesses about the benchmark
- With two sites, the replacement for a lost relay landed in the survivor's site, because the request avoided both and the broker
  then avoided neither. Stalls of 2-4 s followed.
- Losing one random active relay every 700 ms hit the same session twice within its recovery in 6% of samples, which merged into
  stalls of 4-7 s. Losses now come in waves 12 s apart, and `stall` keeps the independent ones.
- The announced exits' p99 rose from 0.17-0.24 s to 0.39-0.42 s between two commits, and the bridge's 100 ms read interval was suspected.
  Both commits had it. In virtual time it gives 0.20 s against 0.19 s with reads every 20 ms, and adds 0.07 s to the p99 of all losses. The runs
  differed in host CPU, 50% against 70%. One build gave a median stall of 0.12 s at 59% of four cores and 0.33 s at 88%.
  On an otherwise idle host the later code gave 0.18-0.28 s, with a launch of 1.33-1.34 s and new connections of 0.38 s, so none had regressed.
- A burst of spare requests consumed every poll of the other sites, and the broker then took the survivor's site for the only one. The next
  site loss cost those sessions 1.3-2.6 s. The broker now remembers sites for 2 s.

## The tail without a spare
`stall-single` had a p99 of 2.8 s in three runs, and later 3.2, 4.1 and 3.4 s at 32% host CPU. In most of the worst samples bytes
flow again after the usual 1.8 s, and then stay slow for 3 s. The guess was a regression from download shaping or pacing.

| Build | p99, s | Host CPU |
|---|---|---|
| Shaping off | 3.3, 4.6, 4.6 | 29% |
| Pacing at the startup gain for a path's first 128 KiB | 4.7, 4.9 | 61% |
| `d565211`, before both, beside the last row | 5.2, 4.3 | 61% |

Neither change helped, and the older code has the same tail on the same host. Five of one run's worst samples began in the same
second, which suggests a pause of the host or the lab during the carriers' slow start. That is not confirmed.

# A bridge that knows it is the bottleneck

[bridge-congestion.md](bridge-congestion.md) has the client's half. All runs here shared a 32-core host that was 50 to 90% busy, so
single figures vary by a factor of two. Runs in which a stall of the host started the overload before the fault are left out; they
"passed" with waits of 2 s, and twice made a useless change look like the cure.

## A congested link
`congested-bridge.yaml`: 50 downloads of 50 kB/s and 50 chats, on a link that falls to 500 kB/s behind a queue of 200 ms. The limits
are 2 s for chat at p99 and 5 s for a download's longest wait.

The signal is `TCP_INFO` of the relays' WebSockets. The sessions' own delay and loss were rejected without a trial: most clients are on
mobile links with long queues, so "many sessions are delayed" is the normal state.

| Step (cumulative) | Chat p99, s | Longest wait, s | Healthy paths closed |
|---|---|---|---|
| Limit the sessions once a second, to 85% of what they delivered | 22, 35 | 32, 27 | 183, 155 |
| Sample every 100 ms; pace each socket with `SO_MAX_PACING_RATE`; control the share itself, not the total | 3.9 | 10.9 | 77 |
| Undo the smoothing of TCP's round trip; never double the share | 1.1 | 7.6 | 3 |
| A floor of half the measured share | 5.7, 3.0 | 11.9, 8.5 | 40, 73 |
| A floor of a third; the session's padded probes obey the rate limit | 2.6, 2.7, 1.5 | 6.9, 7.2, 8.3 | 44, 20, 7 |
| Start at 35% of the measured share | 1.1, 1.6, 1.2 | 5.4, 6.4, 6.6 | 0, 9, 2 |
| Blame the link on fewer delayed hops if deliveries have halved; halve the pacing while the backlog drains | 1.4, 1.8, 1.6, 1.4 | 3.8, 7.3, 5.1, 3.7 | 0, 0, 4, 41 |

The full scenario on the final code gave 0.69, 0.56 and 1.1 s for chat, and waits of 3.7, 3.8 and 6.1 s.
All but the first run in the table were 42 to 65 s long, so the first seconds weigh about three times as much in their p99.

What the steps taught:
- **A limit on sessions does not control TCP.** In the 2 s before the first limit, megabytes were queued in the sockets. Each connection
  then lost 40% of its segments and doubled its timeout, whatever the sessions did.
- **Dividing a total among measured rates runs away.** Starved sessions look like small demands, and the share rose from 11 to 64 kB/s
  during congestion.
- **The smoothed round trip lags by ten seconds** on a slow flow, so the share was cut to a fifth of the right one.
- **Probes outweighed data.** 100 late paths each sent about ten padded probes a second, more than the link carries.
- **Each session queues on two carriers**, because it fails over when its path is late. Hence the low first share.
- **Vanished relays look like total loss.** Blackholing 20 relays at once started an overload. A hop that acknowledges nothing no longer counts.
- **A pause of the host looks like congestion**, so link samples are ignored for a second after a late timer. A pause of the network
  alone still starts an overload; see below.

No gain: capping TCP's timeout at 1 s (`TCP_RTO_MAX_MS`: 7.2 and 4.5 s against 5.4 and 7.1), and resending a late path's oldest packets
first (6.7 and 7.6 s, before the last step).

The roofline for the longest wait is the backlog at the moment of detection over the link's rate: about 0.6 s of 2.5 MB/s, and its copies
on the spare paths, at 0.5 MB/s is 3 to 4 s. Doing better needs detection within one round trip, or bytes taken back from the kernel.

When other traffic keeps the link congested, cutting only yields to it. After 15 s the node therefore competes, and tries again each
minute. In the fluid model of the tests it keeps 68% or more of its rate, not the 70% that I had first required.

## A brief fault of the link
One run of `mobile-mixed` on a host with 5% late packets had a stall p99 of 51 s. No gap exceeded a second, but every download stayed under a quarter of its rate,
and 223 spares were refused as `bridge_overloaded`. Its logs were not kept. Another run's showed a share of 1,500 B/s on a link without a limit.

The first ceiling is what the link delivered in its worst moment. The share then crept up to it, probed for 8 s, and grew by 30% a second. To reproduce it, eight downloads of
3 Mbit/s cross a bridge whose link falls to 600 kbit/s for 2 s. The cost is measured with `congested-bridge`, in simultaneous pairs. Three seeds each, at 22 to 60% CPU:

| Step (cumulative) | From the overload's start to a share of 350 kB/s | Fluid model | Lasting congestion: chat p99; longest wait |
|---|---|---|---|
| Before | 29, 39, 32 s | 30 s | 0.54, 0.57, 0.66; 2.7, 4.8, 4.8 s |
| Each probe step is 1.6 times the last, which replaces two stages by one | 24, 20, 21 s | at most 16 s | not run |
| The share doubles until a second congestion confirms the ceiling | 11, 11, 17 s | at most 11 s | 0.64, 0.60, 0.68; 4.0, 4.0, 5.5 s |

Both were kept. The doubling overshoots once in a lasting congestion. Congestion below the ceiling confirms nothing: three of the nine runs had such an episode after the fault had ended.
Two seconds of trouble still cost eleven, because the kernel's pacing hides that the link is free again, and the share changes once a second.

Before the change, on 8 cores with up to 28% of packets late, `mobile-mixed` had a p99 with a spare of 3.9, 51 and 1.72 s, and `stall-bulk` 1.13, 9.7 and 1.06 s. After it they had 1.73, 1.48 and 1.65 s,
and 0.90, 1.03 and 1.16 s. The later host was quieter, so this does not show the change's gain.

## A starved CPU
The reproduction pins the bridge at nice 19 beside a busy loop, with 120 sessions. It gets 2 to 5% of a core, and does not run at all
for the first 5 to 8 s. The control kills the front, so that no client can get a new match. Mean download rate over the 120 s:

| Step (cumulative) | kB/s | Control, kB/s | Longest gap, s |
|---|---|---|---|
| Overload message; path handshakes throttled; share of twice the mean | 151 | 461 | 52 |
| Relays' TLS handshakes wait in the kernel's queue, admitted in proportion to CPU time used | 394 | not run | 41 |
| A quarter of the CPU for them; no spare given up while starved | 227 (100 s) | 302 (100 s) | 32 |
| One long stall is announced at once; no share below 512 KiB/s; clients keep a relay that has worked for 10 s | 344 | 452 | |
| The same on a busier host, with a first stall of over 15 s: **6 streams broke** | 285 | 456 | 65 |
| One more connection every 3 s for each session without a path; host at 80-98%: **2 and 0 broke**, and 1 in the control | 164, 196 | 280 | 35, 63 |
| For comparison, no gate at all, beside that run: **0 and 43 broke** | 134, 103 | 280 | 84, 61 |
| The gate again; clients keep a relay that has worked for 30 s; host at 55-80% | 607, 712 | 778 | 15, 15 |

No other run broke a stream. The last row had a quieter host, so it does not show how much the 30 s gain by themselves. The gate first
refused the very clients that it should protect: each has a budget of a few attempts, and the bridge cannot tell them from others before
the handshake.

I had expected the handshake without public-key work to end the storm. It did not, because each new
relay still brings a TLS handshake for its WebSocket. The fair share was harmful here: pacing 13 kB/s in 20 ms bursts means a system
call and an acknowledgement for every packet.

After the admission change of [bridge-events.md](bridge-events.md), `starved-bridge` broke three streams once, on a host at 94% CPU. Three simultaneous pairs at 25 to 38% broke none,
with 117, 153 and 132 matches against 136, 246 and 197 before.

## A congested link with the standby
After [the faster takeover](takeover.md), the longest wait in `congested-bridge` rose from 3.7 and 2.1 s (efdc28a0, with 6-8% of packets late) to 4.4-5.3 s. A build that logged the kernel's counters every 100 ms showed the sequence:

1. For 0.3 s the congestion looks like the loss of many relays. Sessions now resend on the standby after 0.13 s, before the limit exists. Its share of the bytes rose from 0.03% to 0.8-1.3%.
2. The first share was about 1,600 B/s, a sixth of the fair one, probably because the sample of the relays' hops misses what the standby takes.
3. Each carrier was paced at half of that, to allow for a copy on a spare relay. With the standby there is no spare, and one segment then took a second.
4. So 19 of 50 relays found the bridge silent and redialed. What their old sockets held was resent at the share.

The takeover stays, since a relay's loss is far more common. These runs were 28 s long, with the fault at 14 s, on seeds 1 to 3. They shared four cores, at 33-62% host CPU.

| Option | Longest wait, s | The median download's, s | Chat p99, s |
|---|---|---|---|
| Before | 4.4, 5.2, 5.3 | 2.4, 2.4, 2.2 | 1.4, 0.8, 1.2 |
| No halving (commit "Try pacing a backlog at the full share", reverted) | 3.6, 4.5, 4.7 | 1.6, 1.7, 1.7 | 1.3, 1.3, 1.1 |
| 1.6 times the rate | 5.1, 4.4, 5.5 | 1.9, 1.7, 1.8 | 2.5, 1.7, 3.2 |
| A first share of 70% | 3.5, 7.1, 5.5 | 1.8, 2.3, 2.2 | 1.0, 4.7, 5.2 |
| That, and no halving | 6.2, 7.0, 5.7 | 1.7, 1.9, 1.7 | 4.5, 4.9, 2.6 |
| Without the standby: before | 5.4, 7.2, 4.9 | 2.3, 2.6, 2.3 | 1.3, 1.0, 0.8 |
| Without the standby: no halving | 5.8, 8.3, 6.2 | 2.3, 2.4, 2.6 | 1.3, 1.5, 1.7 |
| Its parent, alternating with the next row | 4.7, 3.5, 5.0 | 2.4, 2.2, 2.2 | 1.2, 1.1, 1.1 |
| **The rate is divided by the carriers for each session, from 1 to 2** | 4.1, 3.4, 3.5 | 2.1, 1.9, 1.8 | 3.4, 1.0, 1.0 |

The run with 3.4 s for chat had 2% of its packets late. Without the standby every session has two carriers, so that case is as before, and can miss the limit of 5 s.

**Wrong guess: the link is idle during the backlog.** The relays' sockets sent only 200 of its 500 kB/s, but a higher share made chats wait for 5 s.

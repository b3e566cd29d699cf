# The data channel as a datagram pipe

## Problem
Each path was a reliable, ordered SCTP stream. At 170 ms and 1% loss one connection gave 0.8 to 0.97 Mbit/s of a 5 Mbit/s link, and at
350 ms and 5% it gave 0.16. Extra carriers, a shaper, a pacer and a credit window worked around that. A prototype with an unordered
channel and a shim that acknowledges the highest TSN delivered 3.96 of 4 Mbit/s on the same link, in Chromium and Firefox alike.
The shim replaces pion's association at both native ends. [sctp-settings.md](sctp-settings.md) and
[download-shaping.md](download-shaping.md) describe what it replaced.

All figures below are single runs of `BenchmarkLabFlows` with Chromium 156, on a shared host with a load average of 12 to 73. The
source sends 3.6 Mbit/s from the first moment, which is harder than a session's slow start and like a spare that takes over.
"Settle" is the time until no datagram is more than 100 ms late.

## When to send optimistic SACKs
dcSCTP widens a full window by one packet for each SACK chunk, and ignores a SACK above its highest TSN. The prototype sent 64 of them
every 20 ms for a fixed time, which is 400 kbit/s on a mobile uplink of 250, whether or not they were needed.

Reading dcSCTP's sender showed a free signal: it fills the last bytes of its window with part of a message. Datagrams never need
fragmenting otherwise, so a fragment means a backlog. A run is now sent on a fragment, at most twice a round trip. An idle or sparse flow
sends none.

| First run; growth of later runs | 170 ms: settle; worst delay, s | 350 ms | Client's upload per payload byte |
|---|---|---|---|
| 46 SACKs; the TSNs of one round trip | 0.73; 0.27 | 1.66; 0.73 | 0.011-0.015 |
| 92; twice that (chosen) | 0.54; 0.18 | 1.10; 0.55 | 0.012-0.014 |

The least possible worst delay is one round trip, since the signal has to reach the client and the run the browser. The window grows
only while there is a backlog, and each SACK releases two packets, so a run gains at most half of the backlog and convergence is geometric.

A run would also feed dcSCTP dozens of round-trip samples near 0, and so set its timeout to the floor of 400 ms, below the round trip of a
long path. dcSCTP takes no sample from a SACK with a gap block, so each optimistic SACK has one. This was derived from the source; the
variant without the block was not measured.

## Staying ahead of the session
With a real session, 3 MB on a clean link of 20 Mbit/s and 140 ms took 2.3 s through a native relay and 3.7 to 4.0 s through Chromium. A log
of the runs showed why: the window always trailed the session's, each round stalled for a round trip, and the session took the stall for a
queue and left its startup. The ramp to 45 Mbit/s took 5 s.

| Change | 3 MB, median of four clients, s | Notes |
|---|---|---|
| None | 3.98, 3.72 | Host CPU 43% |
| Leading SACKs (chosen) | 2.64, 2.66 | Host CPU 43%. Also faster in six of eight other pairs on a starved host, where both took 4 to 29 s |
| One SACK for each received TSN, no optimistic ones | 5.7, 7.2 against 5.9, 6.9 | Host CPU 97%, so this shows only that it is no cure. The SACKs probably arrive before the session's next data, when the window is not full |
| Leading SACKs and runs of a fixed 88 | Not usable | The window stayed below the spacing: 11% of 36 Mbit/s at 350 ms, and 200 MB in 50-56 s against 42-43 |

Leading SACKs raise the client's upload from 1.2% to 3.7% of the payload at 3.6 Mbit/s, and from 4% to 7% at 0.9. On 200 MB at 50 Mbit/s
they made no difference beyond the noise (seven pairs, 55-70 s against 52-79 on a starved host). Their first version resumed up to 3 s after
an outage, because the browser ignored a SACK below the ones it had accepted; they are now repeated after a pause.

## Long paths
The first version collapsed at a round trip of 700 ms: 6% delivered, on a clean link. dcSCTP's first timeout is 500 ms, so the first
packet always timed out, the shim restarted, and the restart reset the timeout to 500 ms. The prototype had stopped at 350 ms.

| At 700 ms | Bulk: delivered; settle, s | Audio: worst delay, s |
|---|---|---|
| Restart on every FORWARD-TSN | 0.06; never | 0.52, all the time |
| Blind SACKs every 200 ms until data arrives, and no restart of an idle flow | 0.83; 5.0 | 0.28, at the start |
| The same every 350 ms (chosen) | 0.94; 3.6 | 0.005 |

The two changes of the second row were made together. The first blind SACK is also the first round-trip sample, and the timeout becomes
three times that, so 200 ms was too early.

## Outages
The prototype restarted after 300 to 500 ms of silence, which cannot tell an idle sender from an outage. The shim instead puts a SACK on
each outgoing datagram after a pause. Any valid SACK makes dcSCTP send its pending FORWARD-TSN, and that triggers both a run and the
restart. Data resumed 0.25 to 0.39 s after an outage of 1 or 3 s at 170 ms, and 0.55 to 0.75 s at 350 ms. With leading SACKs, which
release data at once, it is about 0.2 and 0.43 s.

## Rejected without being built
| Option | Gain | Why not |
|---|---|---|
| No SCTP between native ends | 28 bytes a packet | Record lengths would no longer be multiples of four, which a censor can test |
| A FORWARD-TSN in every uploaded packet, skipping a TSN each time | Half of the browser's SACKs under loss | Every reordered packet would be dropped as a duplicate |
| Making up dcSCTP's unauthenticated state cookie | One round trip of setup | Depends on a private format that has changed before |
| Tail probes after single packets | An idle carrier keeps its window | 440 bytes for each keepalive; a restart costs the same and follows only a loss |

## Setup
The first DTLS timeout was a fixed 300 ms, so at 350 ms every flight was sent twice. With ICE's round trip plus 50 ms, and two instead of
three copies of each SCTP handshake chunk, a native setup fell from about 8.7 to 6.0 kB and a Chromium one from about 9.6 to 7.7 kB (the
first figures are from one packet trace each, which also covers 3 s after the setup). Firefox repeats its own flights after 50 ms, and
costs 15.6 kB whatever the client does.

A ClientHello in Chromium's form has a packet of 1,228 bytes. Sending it small at once would have been a fingerprint, so only a repeated
one is split. A link with a small MTU pays one timeout.

One setup with Chromium at 3% loss failed, on a host with a load average of 180, and its message was not kept. 120 more, and 200 at 6% loss
with packet traces, all connected.

The lab seeds a link's losses with its host's name. A benchmark that made an unnamed host for each connection lost the same packet every
time, and showed a median of 1.26 s instead of 0.71.

## The relay's limit
The old limiter blocked the reader, which only works above a reliable hop with credits. A datagram hop has to drop. Dropping alone does
not protect the volunteer's downlink from a sender that ignores it, so drops count towards the daily limit and a persistent flood ends
the match. The native default of 50 Mbit/s is a judgement: it leaves the fastest published scenario unchanged.

# Goodput against load at a front and a broker

## Problem

Overload should slow a node and never collapse it, but no curve had been measured for a front or a broker. The aim is 80% of the peak
goodput at two and four times the capacity. A developer's first measurement found that all three curves fell, in eab18fc4 and in the
build before these changes. The front's earlier test of overload had no TLS, and the standby's had no overload.

## Method

Each server had one core of a quiet 32-core virtual machine (26 to 31% busy). The three curves ran at once on separate cores, and builds alternated.
`docs/performance/front.md` and `broker.md` have the commands. The load is open-loop: new clients arrive whatever the earlier ones were told.

`broker-load` gained `transport: tls`, where each host has the product's transport and its own loopback address. At a front that trusts the
generator as a proxy, handshakes do not exist, and they are most of the cost. `BenchmarkStandbyCurve` steps the users of `BenchmarkMassLoss`.

There were two series. The first compared eab18fc4 with the build *before*, and the second with the build *after*.

## Signaling at a front

Matches a second:

| Offers a second | eab18fc4, first series | Before | eab18fc4, second series | After |
|---|---|---|---|---|
| 600 | 594, 593, 589 | 594, 592, 594 | 592, 594, 595 | 591, 594, 594 |
| 1,150 | 1,117, 1,128, 1,070 | 1,142, 1,143, 1,024 | 1,033, 1,091, 1,130 | 1,086, 1,147, 1,140 |
| 2,250 | 583, 722, 626 | 789, 601, 523 | 538, 648, 682 | 964, 1,134, 1,045 |
| 4,450 | 286, 270, 202 | 307, 266, 186 | 191, 236, 265 | 912, 872, 949 |
| 600 | 599, 599, 598 | 600, 600, 600 | 599, 598, 603 | 602, 600, 596 |
| Resume p99 at 4,450, ms | 200, 219, 264 | 174, 158, 228 | 264, 242, 190 | 61, 66, 67 |
| Refusal p99 at 4,450, ms | 310, 319, 353 | 313, 301, 336 | 336, 319, 316 | 264, 267, 267 |

The generator's lag was under 7 ms at p99. One run after the changes had a refusal of 3.5 s in its last phase. Its reason was not recorded.

**Causes.** The front accepted everything at once, and decided in each connection's goroutine.

- By then a connection had a stack, TLS buffers and a parsed ClientHello, which the collector paid for again. Dividing the CPU time gives 0.85 ms
  for a served client and 0.17 ms for a refused one, the next cause included. At four times the capacity that leaves a quarter of the core.
- The admitted handshakes raised the scheduling delay, so the offers that followed them were refused. About 300 handshakes a second were done for nothing.

**Fix.** `sheddingListener` yields after two connections for each core, so the excess waits in the kernel's accept queue, and the scheduling delay stays low.
A ClientHello that is over 50 ms old by `TCP_INFO` is refused with a peek, a read and one packet. The alert is that of `crypto/tls`, so clients of eab18fc4 recognize it.
Passes, known relays, proxies and an incomplete ClientHello go on to the old check. `TestOnlyAStaleHelloOfANewClientIsRefusedInTheAcceptQueue` shows it.

Variants ran once each on a front that was compiled without optimization and assembly, since two cores cannot overload a normal one:

| Variant | Peak matches a second | At four times the capacity | Refusal p99 there, ms |
|---|---|---|---|
| Before, with 890 offers a second | 262 | 140 | 319 |
| Cheap refusals, 8 connections a turn, with 1,090 | 257 | 147 | 310 |
| 2 a turn, and those of the allowance count too | 280 | 253 | 936 |

The guess that cheap refusals would suffice was wrong on that front: accepting and refusing took 5.5% of the core, and handshakes whose offers were refused took the gain.
The last row's tail is the allowance's burst waiting for turns. The final code therefore stops yielding at an age of 150 ms, which also keeps a pass from waiting behind a saturated standby.

Not built: a decision by scheduling delay alone in the accept loop. It would admit a whole backlog and then idle while the delay decays.
What remains is 55 to 72 µs for each refusal, by the same division. On the slowed front half of it was in `net.Listener.Accept`. A raw `accept4` would save a part.

## The standby

Mbit/s that arrived within 2 s, and in parentheses the carriers that timed out. In the first series, the generator ignored hints, and refusals count as timeouts.

| Offered | eab18fc4, first series | Before | eab18fc4, second series | After |
|---|---|---|---|---|
| 160 | 99, 101, 95 | 106, 100, 93 | 96, 102, 105 | 100, 107, 104 |
| 320 | 140, 174, 157 | 179, 172, 150 | 155 (51), 175, 162 | 166, 164, 171 |
| 640 | 219, 269, 240 | 272, 230, 176 | 124 (2,185), 255, 231 | 219, 229, 232 |
| 1,280 | 118, 133, 150 (9,800 to 20,500) | 127, 134, 99 (16,300 to 17,700) | 43 (24,870), 160 (6,750), 105 (10,290) | 260, 210 (1), 259 |
| 160, the next 10 s | 82, 75, 88 | 86, 110, 85 | 94 (47), 92 (10), 86 (60) | 132, 141, 124 |
| 160, 10 s later | | | 111, 110, 108 | 103, 103, 107 |
| Chats in time at 640, % | 90, 94, 93 | 96, 93, 84 | 35, 93, 97 | 92, 83, 72 |
| Chats in time at 1,280, % | 11, 14, 15 | 15, 14, 12 | 2, 14, 12 | 51, 50, 46 |
| Chat p50 at 1,280, s | 3.2, 2.9, 2.5 | 2.9, 2.9, 3.0 | 4.2, 2.7, 2.9 | 1.0, 1.1, 0.8 |

The fifth row includes what was sent in the last second of the overload. The generator's cores were at least 64% idle.

**Cause.** The spacing ends at 1 s, where a carrier in use still costs about two requests a second, and one that starts about ten at once.
Nothing limited how many held carriers could start. The delay passed the client's timeout of 1.7 s, and each client then reopened its carrier with five requests, every 2 s.
A refused client so cost more than a served one. The profile was flat: requests, TLS records and system calls.

**Fix.** While the spacing is on and the scheduling delay exceeds 250 ms, a held carrier whose session loses its relays is refused at once.
The mean hint is at least ten times the spacing. `TestSaturatedFrontRefusesToStartACarrierAndKeepsThoseInUse` shows both.

| Variant, one run each on slowed fronts | Carriers that timed out in the fourth phase |
|---|---|
| Before; 6,400 users, no optimization | 7,896 |
| Refusing starts, with the old hint | 5,755 |
| The same; 2,560 users, with the race detector | 2,614 |
| With the longer hint; 2,240 users | 0 |

Those variants had two thresholds: 400 ms, or 20 ms at the longest spacing. They are in the commit "Refuse stale handshakes in the accept queue, and standby starts
at a saturated front". The second threshold refused half of the chats at twice the capacity, while the others' round trip was 36 ms at p50, so it was dropped. The two designs were not compared on a whole core.

**Cost.** At 640 Mbit/s the front refuses up to 1,747 starts, which eab18fc4 served late in two of three runs. With no other front, those users wait 5 to 15 s, or until they have a new relay.

## The broker

Matches a second:

| Offers a second | eab18fc4, first series | Before | eab18fc4, second series | After |
|---|---|---|---|---|
| 3,050, at the start and the end | 3,050 | 3,050 | 3,050 | 3,040 to 3,054 |
| 6,050 | 5,884, 5,854, 6,041 | 6,028, 6,035, 5,590 | 5,652, 6,052, 6,104 | 5,998, 6,037, 6,058 |
| 12,050 | 5,508, 5,851, 4,984 | 5,946, 5,417, 5,119 | 4,813, 5,408, 5,895 | 5,618, 6,565, 5,928 |
| 24,050 | 3,887, 4,487, 3,728 | 5,184, 4,178, 3,404 | 3,557, 4,421, 4,630 | 4,769, 4,953, 4,704 |
| Resume p99 at 24,050, ms | 394, 206, 217 | 171, 178, 204 | 343, 202, 221 | 187, 187, 167 |

The generator's lag at 24,050 was 11 to 26 ms at p99, and 127 and 164 ms in the first run of eab18fc4 in each series.

The broker does not collapse, but a refusal costs 12 µs beside a match's 160. At four times the capacity the profile has X25519 and HPKE at 19%, the match's signature at 11%,
the collector's marking at 14%, HTTP/2 frames at 13% and admission at 13%, which no single call dominates.

The collector's percentage is now 400 while the broker sheds, within its memory limit. The median at 24,050 went from 4,178 to 4,769, but the series differ and the ranges overlap,
so the gain is not established. The heap may then reach five times the live data instead of twice.
At 14,000 offers a second, one run each, the peak RSS was 369 MiB against 155 before. With `memory_limit_mib = 128` it was 145 against 91, of which 24 are the mapped program.

The aim is missed, at 80% (79.5), 75% and 78%. Reaching it takes a refusal of about 10 µs. Candidates, not tried: copying a request only once it is queued (3%), and decoding header fields without `x/net`'s allocations (3%).

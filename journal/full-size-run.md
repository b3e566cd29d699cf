# The brief's 80,000 users on today's code

## The question
One machine holds about 2,000 real clients. With 80,000 users and 60,000 relays, fronts that are short of volume, and a thousand or more users behind each /24:
does any stream of a healthy bridge break, is any offer late, and where does the time go when 8,000 relays vanish, and then a third of the bridges?

## Method
`lab/scale/brief-load.yaml` at dcfa7670, once, on 233 virtual machines with 1,231 cores: 71 for clients, 81 for relays, 53 bridges, 18 fronts, 3 brokers and 7 probes.
23 more were left idle, because other tenants took 55% or more of their CPU in a test of 8 s before the run. **Every host that ran is counted.**
Round trips were 130 ms from clients to relays, 40 ms from relays to servers and 110 ms from clients to servers, plus each peer's link. The payload was 3.4 Gbit/s, which took 71% of the one core of a bridge's tunnel.

It was made to resemble a deployment:

- Servers had the package's sysctl, and carriers followed the route hints.
- The fronts saw each client host as a public /24 of 1,127 users, and four hosts as one of 4,500. Relays kept private addresses, so their limits for each prefix were not tested. Nor were the probes'.
- Each front had the documented 16,000 users for each 1,000 GB and 400 Mbit/s, scaled to its 4,444 users. Its count was half a day ahead of its pace, so it asked every user to keep a spare: 2.04 slots a user.
  That needed [a fix](bugs/restart-forgets-the-pace.md). One real front for 16,000 users would pass these hosts' 20,000 descriptors, and 20 bridges their tunnels.

## Rehearsals
Both had the same load on each host. Each found what the large run would have found first.

| Size | Found |
|---|---|
| A twentieth, 16 hosts | [A prefix's resumes waited a second, and caused 34,000 claims a second](bugs/full-subset-waits-and-storms.md). The 1,349 sessions of a frozen bridge sent 11,000 resumes, and left 83 free slots |
| A fifth, 54 hosts: the smallest with bounded relay groups | Signaling in the site loss fell from 1.38 to 0.37 s. [Fronts refused a large prefix's replacements](bugs/large-prefix-replacements-refused.md). The 5,337 sessions of frozen bridges sent 36,000 resumes, and raised the standby's requests from 850 to 26,000 a second |

The clients' policy for a crashed owner was fixed before the large run, where each such session sent 1.4 resumes instead of 6.8, those of steady churn included.

## The limit
The median round trip to a bridge is 0.21 s on fixed lines and 0.43 s on mobile links, and 0.14 and 0.33 s through a front. These are calculated from the scenario.

| Job | Count | Fixed; mobile, s |
|---|---|---|
| A stall with a second path | One round trip to notice, and half of one for the resent bytes | 0.3; 0.65 |
| A stall at p99 | The links' own pauses: the control's p99 | 0.55; 1.2 |
| A new connection at a healthy bridge | The test's 0.5 s, and two round trips to an origin 0.11 s beyond the bridge | 1.1; 1.6 |
| The same after the bridge's loss | [Measured with idle servers](bridge-loss-burst.md#the-floor), plus that origin: the median, and the slowest | 1.2; 2.1, and 1.3; 3.4 |

Bytes are no limit, since a light session has a few kilobytes in flight.

## The table
Seconds, as p50; p90; p99; last. "Never" is a connection that had not worked when the run ended. The second column is a subset, to separate the hosts' share:
the 52 client hosts that lost under 40% of their CPU in every 8 s before the bridges' loss, and stayed below the limit on descriptors. Their users were still on every bridge, front and relay host.

| | All 71 client hosts | 52 of them |
|---|---|---|
| First connection, mobile | 1.8; 2.3; 3.5; 17 | 1.8; 2.3; 3.2; 8.7 |
| Stall, steady churn (6,123; 4,439 samples) | 0.12; 1.06; **23**; 84 | 0.11; 0.94; 1.7; 15 |
| &ensp;the control | 0.01; 0.89; 19; 132 | 0.01; 0.45; 1.15; 105 |
| Stall, the busiest 8,000 relays lost in 3 s (17,047; 12,546) | 0.10; 0.91; **6.6**; 85 | 0.10; 0.82; 1.5; 8.8 |
| &ensp;the control | 0.02; 0.66; 3.9; 68 | 0.01; 0.43; 1.14; 2.5 |
| &ensp;fixed lines | 0.07; 0.53; 6.7; 63 | 0.06; 0.48; 0.94; 5.3 |
| &ensp;mobile links | 0.13; 1.04; 5.6; 85 | 0.12; 1.01; 1.8; 8.8 |
| &ensp;with a surviving spare (14,280; 10,518) | 0.10; 0.76; 2.8; 85 | 0.09; 0.56; 1.2; 3.8 |
| &ensp;with only the standby (2,767; 2,028) | 0.50; 1.2; 36; 69 | 0.49; 1.07; 3.0; 8.8 |
| Replacement then, behind the standby: detection | 2.2; 4.1; 6.6; 47 | 2.1; 3.9; 5.2; 6.1 |
| &ensp;signaling | 0.42; 0.74; 1.4; 7.7 | 0.42; 0.71; 1.3; 2.3 |
| &ensp;ICE, DTLS and attach | 1.0; 1.9; 4.2; 41 | 1.0; 1.8; 3.3; 26 |
| Stall in the next 36 s (2,759; 2,020) | 0.12; 1.02; 24; 44 | 0.11; 0.96; 3.3; 24 |
| New connection after 17 of 53 bridges froze: their users (25,964; 19,043) | 4.9; 8.0; **never** | 4.7; 6.7; **8.5**; 12 |
| &ensp;all others | 3.4; 6.6; never | 3.2; 5.0; 7.1; 12 |
| Wrong bytes; broken streams of healthy bridges | 0; 0 | 0; 0 |
| Late offers (P6); late errors (P2) | **648; 1** | 2; 0 |

| Each client host's figure, s | Half of the hosts | 90% | The last |
|---|---|---|---|
| Stall p99, steady churn | 1.6 | 11 | 49 |
| Stall p99, site loss | 1.4 | 2.6 | 63 |
| Its longest stall | 2.1 | 6.4 | 85 |
| Last new connection of a frozen bridge's user | 9.9 | 12 | never, on two |

The hosts' time in percent: computing in user space; in the kernel, which is mostly sending and the tunnel; taken by other tenants; idle. Waiting for the disk was under 0.1 everywhere.

| Hosts | Steady churn | Site loss, 4 s | Bridges' loss, 20 s | Cores of the product's processes in each |
|---|---|---|---|---|
| Clients | 18; 26; 13; 43 | 20; 25; 11; 44 | 29; 26; 11; 34 | 145; 149; 191, with the emulated links |
| Relays | 17; 29; 11; 43 | 19; 30; 8; 43 | 24; 33; 9; 35 | 99; 103; 124, the same |
| Bridges, the frozen ones included | 13; 34; 10; 44 | 14; 35; 9; 42 | 16; 37; 11; 36 | 29; 32; 38 |
| Fronts | 9; 22; 12; 58 | 10; 23; 10; 57 | 20; 34; 8; 38 | 7.6; 7.9; 16 |
| Brokers | 8; 17; 18; 57 | 15; 19; 14; 53 | 9; 16; 11; 64 | 2.7; 4.5; 2.9 |

The test network added 18 ms at p90 and 167 ms at p99 in steady churn, against the scenario's 50. In the bridges' loss it added 77 and 841 ms.

## Why the last were last
**In a loss of relays nobody is busy, and users wait for round trips.** The median is at the limit, and the p99 on the 52 hosts is 1.3 times the control's. The tail is slower machines:

- Eight client hosts had a control above 2 s. Seven lost 39 to 68% of their CPU for 8 s or more, and the eighth reached its limit on descriptors. Their clients then opened about eight more sockets each, which prolonged it. No stream broke, also after 80 s in that state.
- On the other hosts, 20 of the 22 longest logged stalls were at two bridges whose hosts lost 45 to 65% of their CPU, so that their tunnels queued. Both reported the congestion and slowed their transfers, one to under 2 kB/s for a moment.

**In a loss of bridges the survivors and the fronts are busy.** All 36 survivors reported overload for 10 s, on hosts that were 85% busy in the first 10 s: 26% in user space, and 45% in the kernel and tunnel.
The fronts passed 110,000 standby requests a second, against 5,000 before. The users of healthy bridges needed 2 s more than their limit, so about half of the excess is the test's own burst, in which all 80,000 open a connection at once.

**The late offers** were all on eleven client hosts:

| Offers | Cause |
|---|---|
| 539, and the late error | One host lost 50 to 68% of its CPU for three minutes, and was at its limit on descriptors |
| 106 | Seven hosts in such a state for 10 to 30 s |
| 3 | The cascade of fronts below |

**"Never"** was a fault of the test. On two hosts its origin stopped accepting for good at the first `EMFILE`. It now waits and goes on.

## What gave first
**The fronts, a minute after the bridges' loss.** From 53 s on, the 26,000 sessions of the frozen bridges each tried front after front, as a last chance, and every client had the same order of fronts.
The first six filled to their limit on connections one after another, refused up to 7,000 handshakes a second and some polls, and ended their precautions. The last eight were hardly touched.
The same order had shown in steady churn, where the first front held 12,100 descriptors and the last 8,300. Neither rehearsal had enough fronts to show it.

The pool came next. After the site loss 2,300 of 170,000 slots were free, and spares yielded as designed: all but two users had a relay at the end of every later phase.

## After the fixes
The questions: do the changes shorten a new connection after a bridge's loss, and is the cascade gone? 5,000 users are the least that overload the survivors, and six fronts the least that show the order.
Three such sets of hosts run `target-load` side by side, each with the release and with the new code in turn.

They ran eab18fc4 and d4506a42; the second set began with the new code. [The scale page](../docs/performance/scale.md#the-targets-load) has all figures. No run had a violation.

| | Release | New |
|---|---|---|
| Frozen bridge's users, s: p50 | 3.5, 4.4, 4.3 | 3.3, 3.1, 3.3 |
| &ensp;p90 | 8.4, 5.3, 5.7 | 3.8, 4.2, 4.9 |
| &ensp;p99 | 9.1, 6.0, 6.4 | 4.7, 7.1, 5.7 |
| All others, s: p50 | 2.5, 2.6, 2.9 | 2.8, 2.7, 2.8 |
| &ensp;p99 | 8.6, 3.9, 5.0 | 4.0, 4.2, 5.2 |
| Refusals for lack of a relay from 20 s after the freeze | 2,767, 2,484, 3,189 | 5, 0, 14 |
| Fronts' cores then | 1.6, 1.6, 1.6 | 0.88, 0.81, 0.90 |
| Descriptors of the six fronts at the end, in the first set | 3,091 to 1,249 | 1,471 to 1,393 |
| Brokers' cores when a third of the relays vanish | 0.83, 0.89, 1.19 | 0.74, 0.66, 0.64 |
| Signaling then, p50, s | 0.67, 0.74, 0.78 | 0.54, 0.60, 0.54 |
| Stall in steady churn, p50, s | 0.28, 0.25, 0.29 | **0.44, 0.44, 0.46** |

The cascade's two causes were gone in these runs. The p99 of a new connection is not shown to be better, since the ranges overlap. The changes were not measured apart at this size.

A tester then showed that two standbys are too few for [an owner that only some fronts reach](bugs/partly-reachable-owner-counts-as-crashed.md), so one cause is partly back. One more set ran that code, 34da5415 before its rebase, on quieter hosts and with no release beside it.
The frozen bridge's users had 2.6; 3.2; 4.1; 4.7 s (p50; p90; p99; last), and all others 2.2 and 3.1 s (p50; p99). The six fronts stayed even, but ended with 2,720 to 2,780 descriptors each. The steady median was 0.42 s.

**The median stall in steady churn is higher in all three sets, and the cause is not known.** It lies between the two modes of mobile links, near 0.2 and 1 s, so a few samples move it: the release had 0.37 to 0.44 s on other hosts.
The medians of silent and of announced losses each rose by under 0.15 s, and the ramp's median did not rise.
Nor did that of mass losses on one quiet machine (10-14% CPU, seed 7, three alternated runs of eab18fc4 and 6ed51cc6). `third-lost` had a p50 of 0.58-0.61 and 0.55-0.61 s, and a p99 of 1.26-1.38 and 1.17-1.38 s.
`site-loss` had 0.62-0.66 and 0.61-0.67 s, and 1.14-1.64 and 1.25-1.59 s.

Transfers at full rate (`standby/bulk`) then ran on one quiet machine, at 22-25% CPU with no late packets, on six new seeds, alternating. No stream broke. Slots were 0.99-1.05 for both.

| Stall p99, s, of 56 to 96 samples | Seed 201 | 211 | 202 | 212 | 203 | 213 |
|---|---|---|---|---|---|---|
| eab18fc4 | 3.4 | 5.3 | 3.1 | 4.3 | 4.3 | 3.9 |
| f3c2b7ac | 2.4 | **3.2** | 2.6 | 1.9 | **3.2** | 2.5 |

## What stands in the way
- **A new connection within 3.5 s.** The users of healthy bridges, who only open a stream, need 2.7 s at the median and 4 to 5 s at p99, against a limit of 1.6 s. So the burst of all users' opens already misses the target,
  on bridge hosts that are 75% busy over 20 s, with about 1.1 of their 4 cores in the bridge. A lost bridge now adds 0.5 s to that at the median, where it added 1 to 1.7 s. Only hosts with real network cards, or opens spread over seconds, can show the product's own p99.
- **The stall's p99 in a mass loss.** It is 1.1 to 1.8 times the control's in the same seconds, and the control follows the hosts' lost CPU time. Users with only a standby have 3.0 s against 1.2 s with a spare.
- **Measuring at all.** A tenth of these hosts lose over half of their CPU for tens of seconds, and a test before the run finds only some of them. Every p99 over all hosts is theirs.

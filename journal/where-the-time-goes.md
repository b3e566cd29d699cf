# Where the time goes in a relay loss

## Question
The stall had been divided into its steps only for 130 users on one machine. At 80,000 users, does any step take longer? And do the
fronts carry the standby when tens of thousands of sessions lose their relays in one second? One machine holds about 2,000 real clients.

## Method
`lab/scale/relay-losses.yaml` at c58d360, once with the standby off and once with it on, on the same 247 virtual machines with 1,132 cores:
80,000 real clients on 60 hosts, 60,000 relays on 80, 60 bridges, 20 four-core fronts, 3 brokers and 24 probes. Round trips were 130 ms from clients to relays, 40 ms from
relays to servers and 110 ms from clients to servers, plus each peer's link. Half of the users have mobile links, and 84% only chat, with a message every 5 s.

**This is a fifth of the target of 400,000 users, with 1 Gbit/s of its 40.** Real clients and relays take 10 cores for each thousand users, and 2,048 cores could be had.

**The test network was not quiet.** It added 44-56 ms at p90 and 1.2-1.5 s at p99, and the hosts lost 12-36% of their CPU time to other tenants. So the medians and p90 below
describe the product, and the p99 partly the hosts: compare it with the control. Four client hosts (six with the standby) queued for over 0.5 s at p90, and two more wrote no result.
The tables leave them out; they are under "Why the last were last".

## The limit
A loss cannot be noticed before a packet goes unanswered, which takes one round trip, and the resent packet needs another. The median round trip to a bridge is 0.21 s on fixed lines and 0.43 s on mobile links.

| Design | Count | Fixed; mobile |
|---|---|---|
| A second path is ready | 1 round trip to notice, and half of one for the resent bytes | 0.3; 0.65 s |
| A new relay is needed | 1 to notice, 1.2 for signaling, 2 for DTLS with ICE inside them, 1 to attach, and half of one for the bytes | 1.2; 2.5 s |
| Any design, at p99 | The links' own pauses: the control's p99 in a quiet run of a twentieth of the size | 0.43; 1.15 s |

The round trips are calculated from the scenario. Bytes are no limit: a light session has a few kilobytes in flight.

## The table
Seconds, as p50; p90; p99; last. A stall is one user's. A replacement is timed from a silent loss without a spare, and its detection includes the wait for the user's next message.

| | Standby off | Standby on |
|---|---|---|
| Stall, steady churn (6,976; 5,445 samples) | 0.12; 1.0; 4.2; 14 | 0.21; 1.8; 8.0; 25 |
| The control on mobile links | 0.01; 0.92; 2.0; 20 | 0.01; 0.98; 3.3; 48 |
| Stall, the busiest 13% lost in 3 s (24,347; 20,175) | 0.20; 3.2; 7.4; 14 | 0.69; 4.4; 15; 61 |
| Stall, a third lost at once (40,195; 26,329) | 0.41; 5.6; 10; 23 | 1.0; 7.3; 21; 30 |
| &ensp;of those with a surviving spare | 0.12; 1.1; 4.1; 16 | 0.11; 1.1; 3.8; 26 |
| &ensp;of those without (13,295; 18,287) | 4.0; 7.7; 12; 23 | 2.0; 8.9; 22; 30 |
| Replacement then: detection | 3.5; 5.8; 7.8; 11 | 1.9; 4.2; 6.4; 11 |
| &ensp;failed attempts | 0; 1.1; 4.8; 31 | 0; 0; 18; 30 |
| &ensp;signaling | 1.0; 2.0; 2.9; 6.4 | 2.1; 6.1; 15; 26 |
| &ensp;ICE, DTLS and attach | 1.2; 2.5; 4.8; 29 | 1.1; 2.3; 5.2; 29 |
| &ensp;all steps | 6.4; 9.6; 14; 39 | 5.6; 13; 28; 35 |
| First connection, mobile | 4.0; 6.5; 13; 31 | 2.0; 6.1; never; never |
| Each client host's p99 when a third is lost: half of the hosts; 90%; the last | 10; 12; 14 | 20; 24; 27 |
| Matches per user; the standby's share of bytes, steady | 2.04; 0 | 1.23; 9.6% |
| Fronts' cores; GiB, per 10,000 users | 1.5; 1.7 | 3.5; 3.4 |
| Broken streams; violations of P6 | 0; 0 | 7; 17,476 |

The hosts' time in steady churn, in percent: computing in user space; in the kernel, which is mostly sending and the network's tunnel; waiting for the disk; taken by other tenants; idle.

| Hosts | Standby off | Standby on | Sent, Mbit/s: off; on |
|---|---|---|---|
| Clients | 14; 21; 0; 21; 44 | 21; 23; 0; 13; 43 | 2,913; 2,953 |
| Relays | 18; 28; 0; 19; 35 | 19; 29; 0; 15; 37 | 2,306; 2,327 |
| Bridges | 11; 31; 0; 19; 39 | 14; 35; 0; 14; 37 | 1,696; 1,793 |
| Brokers | 8; 17; 0; 36; 39 | 13; 19; 0; 17; 51 | 96; 129 |
| Fronts | 10; 19; 0; 21; 50 | **30; 31; 0; 16; 23**, and 10 idle when a third was lost | 248; 827 |

## Why the last were last
- **Without the standby, users wait and machines do not work.** No role was saturated. A user with a spare is at the limit up to p90. One without needs 4.0 s against a limit of 1.2-2.5 s, and
  those are a third of the samples. The slowest are behind symmetric routers: with sequential ports the median is 7.1 s, against 3.5 s behind a port-restricted router, because guessing takes 2.8 s against 0.9.
  That calls for another way to coordinate, which is the standby.
- **With the standby, the fronts were busy.** It halved the median without a spare and the first connection, but held standbys more than doubled the fronts' cost. Signaling then waited, late
  relay paths moved more bytes to the fronts, and clients opened connections to further fronts: 220,000 in place of 80,000. Some fronts reached their limit of descriptors, and 2.5% of the users,
  whose link named only such a front, never connected. A run with 4,000 users, one front and three bridges had shown none of this.
- **The seven broken streams** belonged to clients that needed about 60 s for their first match: the resume window had counted from the launch.
- **The hosts that are left out** were slow machines: other tenants took up to 64% of their CPU, their tunnels queued for 1 to 8 s at p90, and some ran out of descriptors. They had 911 broken streams with the standby off and
  2,726 with it on. No host that wrote a result saw a wrong byte.

## A first, smaller run
At a twentieth (43de065, 55 cores, added delay 30 ms at p99), only 27% of the users got a standby, and the stall's p99 was 7.2 s when a third of the relays vanished. The front had bounded held requests
by its descriptors, which they do not use, and idle holders kept their standby while sessions without a relay were refused. Both were changed before the full run.
My first guess, the limit for one prefix, was wrong: private addresses have none.

## After the fronts' cost was cut
The question: with [cheaper held standbys](standby-carrier.md) and [bounded connections to slow fronts](slow-fronts.md), does a front with the same 4,000 users and 60 bridges still collapse?
A quarter of the population on 5 fronts answers that: e860c1a on 64 machines with 304 cores, with the 60 bridges on 15 hosts. Every host is counted. The changes were not measured apart at this size.

The test network added 6 ms at p90 and 36-52 ms at p99. Without the standby it also delayed the site loss by 0.5 s at p99, where the control's p99 was 4.6 s, so only the loss of a third compares well.
These hosts lost less CPU time to other tenants than those above, so part of the gain is theirs.

| p50; p90; p99; last | Standby off | Standby on |
|---|---|---|
| Stall, steady churn (1,858; 1,534 samples) | 0.10; 0.56; 5.0; 6.9 | 0.05; 0.81; 1.2; 3.4 |
| The control on mobile links | 0.01; 0.84; 1.8; 8.3 | 0.01; 0.84; 1.2; 3.3 |
| Stall, the busiest 13% lost (6,485; 5,934) | 0.17; 2.8; 5.7; 11 | 0.25; 1.0; 1.7; 5.6 |
| Stall, a third lost at once (10,932; 6,943) | 0.17; 3.9; 6.7; 11 | 0.40; 1.2; 2.0; 4.1 |
| &ensp;fixed lines | 0.11; 2.0; 3.5; 7.1 | 0.20; 0.72; 1.2; 1.7 |
| &ensp;mobile links | 0.22; 5.1; 7.5; 11 | 0.68; 1.4; 2.4; 4.1 |
| Replacement then: detection | 3.3; 5.6; 6.5; 9.0 | 1.4; 2.7; 5.3; 6.9 |
| &ensp;signaling | 0.50; 0.92; 2.0; 4.0 | 0.73; 1.5; 2.2; 5.2 |
| &ensp;ICE, DTLS and attach | 1.0; 2.1; 3.9; 13 | 1.0; 2.2; 5.4; 23 |
| First connection, mobile | 3.6; 5.7; 9.7; 19 | 1.9; 2.7; 4.9; 11 |
| Matches per user; the standby's share of bytes, steady | 2.05; 0 | 1.08; 1.25% |
| Fronts' cores; GiB, per 10,000 users | 1.2; 1.6 | 1.8; 2.2 |
| Bridges' cores per 10,000 users, at 330 users each | 4.7 | 6.0 |
| Fronts' hosts: user; kernel; disk; other tenants; idle | 8; 18; 0; 12; 63 | 13; 28; 0; 7; 52, and 21 idle when a third was lost |
| Broken streams; violations | 0; 0 | 0; 0 |

The collapse is gone, and the median is at the limit for a second path. The p99 when a third is lost is 2.0 times the mobile control's.

## What stands in the way
- **The fronts in a mass loss.** Their hosts were 81% busy, and signaling took 0.73 s against 0.27 s in steady churn. The same users on fewer fronts would wait.
- **The link's own pauses.** In steady churn the stall's p99 is 1.3 s on mobile links, against a control of 1.2 s. Nothing is left to gain there but by sending data twice.
- **The default budget.** Each front used 234 MB in a run in which its 4,000 users were present for about 160 s. That pace is about 3.8 TB a month, or less without the launches and mass losses, and the default gives held standbys 250 GB.
  So after some hours most users of such a front keep a spare instead, and open the standby only when they lose both relays. The runs were too short to show that state.
- **Bridges** pay for a status to each front every 100 ms, and for each standby's probes.
- The full size has not run on this code.

# Real clients with the target's traffic on many machines

## The questions

A real client and its relay cost the test about 100 times what they cost a bridge, so 32 cores hold about 1,000 users with full traffic. That leaves three questions:

1. Does a bridge with four cores hold 6,700 real users at 100 kbit/s?
2. What is the stall with full traffic and the standby, when a third of the relays and then a third of the bridges are lost? Does it grow with the size?
3. Do TCP carriers and the standby hold a UDP cut for 30% of thousands of users?

The smallest cluster for the first is a sixtieth of the target: 6,667 users and 4,167 relays. It also shows what the hosts can carry, which sizes the larger run.

That cluster showed that a host's tunnel carries about 2,000 users' traffic. The second question thus needs 12 bridges for 20,000 users, which is four times the size that ran there.

## The hosts

They are virtual machines on shared hardware. Their network is a tunnel in user space that can use one core of each host, and a process may open 20,000 descriptors.
Round trips before each peer's own link were 130 ms from clients to relays, 40 ms from relays to servers, and 110 ms from clients to servers.

Some hosts lost half of their CPU time to other machines, and one such host spoils every tail. From the second cluster on, a fifth more hosts were started than needed,
all ran an 8 s load, and those that lost most were left idle. The added delay's p99 in steady churn was then 42 ms at four times the size, against 89 ms.

## First runs

| Run | Commit | Result |
|---|---|---|
| One bridge, 6,667 users | efdc28a0 | **Invalid.** The bridge's tunnel was at 85% of its core with 440 Mbit/s, and its host lost 29% of its time. The network added 4.2 s at p99. With 14,946 of 20,000 descriptors open, the bridge refused sessions beyond 6,430 users. It used 2.1 cores. No stream broke and no promise was violated |
| Three bridges, 5,000 users, 2 fronts | efdc28a0 | Added delay 89 ms. A third of the relays: p99 0.73 s on fixed lines, 2.9 s on mobile links. A bridge: new connection p99 4.9 s, and 3.4 s for users of the others. No violation |
| `udp-cut`, 5,000 users | efdc28a0 | Added delay 17 ms. Stall p50 0.54 s and p99 1.17 s of 1,414. No stream broke in 70 s. 98% of the users had a relay at the end |
| 15 bridges, 20,000 users, 3 fronts in use | b29cff33 | Added delay 42 ms in steady churn, and 1.75 s after the loss. A third of the relays: p50 2.0 s, p99 13.9 s. A third of the bridges: p99 10.3 s. Six offers waited 10.1 to 15.9 s, against P6. No stream of a healthy bridge broke |

The first question cannot be answered on these hosts: 670 Mbit/s in each direction is beyond one tunnel. The load generator on one machine answers it instead.

**The last run overloaded its fronts by accident.** The harness drew fronts from one link, which holds only some of them since links became short. So three of six fronts had 6,667 users each.
That is near the target's share, so the result counts. The front hosts went from 60% to 93% CPU, of which the tunnel took a quarter, and stayed overloaded for over 20 s:

- Each front spaced all standby requests by 1 s, and refused 22,000 carriers.
- Clients closed a slow standby 2 to 3 s after the loss and opened another, which cost a handshake or was refused.
- Clients with a healthy relay asked for a spare as soon as their front was slow. That made 25,000 offers in 35 s, against 50 a second before.

The two smaller runs showed the same mechanisms mildly. A front whose host lost 42% of its time refused 6,204 carriers, although it used a tenth of its cores itself.
The users of an overloaded bridge sent 420 offers for spares a second, all refused.

## One front in a mass loss

The question after the fixes of the front and the client: does one front with 6,667 users now hold the loss of a third of the relays? That needs a third of the last cluster.

| | b29cff33, three fronts | 5d3d9509, one front |
|---|---|---|
| Stall when a third of the relays vanish: p50; p99 | 2.0; 13.9 s | 0.58; 4.1 s |
| New connection after a third of the bridges stop, p99: their users; others | 10.3; 3.1 s | 4.2; 2.3 s |
| Offers without a reply in 10 s | 6 | 0 |
| Offers for spares in the 35 s after the loss, for each user | 1.3 | 0.14 |
| A front's cores for 10,000 users in steady churn | 1.24 | 0.69 |
| A front host's CPU in the loss | 93% | 74% |
| Added delay after the loss, p99 | 1.75 s | 0.05 s |

The changes were not measured apart at this size. The remaining tail is downloads of 272 kbit/s and more: a third of these users ask for 200 Mbit/s, and the front's default rate was 100.

## Runs on busy hosts

One cluster answers the second question at 20,000 users. Its four quarters then run side by side: three alternate this version with 0.3.2, and the fourth repeats the UDP cut.

That plan was cut short. The hosts were much busier this time: a third of those for clients lost over 30% of their time in the 8 s load, and the ranking did not hold under the real one.
So after the large run only the best half of the hosts ran, as two quarters side by side, once. All three runs are of 901aed9d or 0.3.2, with a front's default rate at 400 Mbit/s.

| | 20,000 users | 5,000 users | 5,000 users, 0.3.2 |
|---|---|---|---|
| Added delay in steady churn, p99 | **111 ms** | 39 ms | **136 ms** |
| Control, p99 | 5.7 s | 1.28 s | 3.8 s |
| Stall in steady churn: p50; p99 | 0.42; 9.8 s | 0.33; 1.41 s | 0.33; 5.6 s |
| A third of the relays: p50; p99 | 0.55; 9.6 s | 0.55; 1.67 s | 0.96; 14.8 s |
| A third of the bridges: p50; p99 | 3.6; 6.4 s | 3.7; 5.5 s | 6.5; 10.1 s |
| First connection on mobile links, p50 | 1.78 s | 1.78 s | 2.96 s |
| Matches per user | 1.15 | 1.13 | 2.0 |
| Violations | 91 of P6, all on one client host that lost 66% of its time | 0 | 0 |

Only the middle run is valid. A bridge host and a client host of 0.3.2 lost half of their time, so its tails are no fair comparison. The medians do not grow with the size; whether the tails do is still open.

**A bridge's loss took longer than in the run with one front** (p99 5.5 s against 4.2, and 3.1 against 2.3 for the other users). The survivors had 2,500 users each instead of 1,670, and both reported overload for 6 to 9 s.
Their hosts were at 77 to 79% CPU. Whether the hosts or the bridge's own limit on new sessions cause that was not isolated.

## The final runs

The question was still whether the tails grow with the size. Two clusters each ran 20,000 users, and then their four quarters side by side.

| Run | Commit | Added delay p99, ms: steady; relays; bridges | Steady p99 (control) | A third of the relays, p99 | Frozen bridges' users: p50; p99 | Other users: p50; p99 | Violations |
|---|---|---|---|---|---|---|---|
| 20,000 | d1a880b2 | 68; 124; 571 | 3.33 (1.27) | 2.60 | 4.0; 10.9 | 2.6; 7.9 | 789 |
| 5,000 | d1a880b2 | 22; 71; 46 | 1.53 (1.22) | 2.57 | 4.2; 6.3 | 2.5; 5.2 | 0 |
| 5,000 | 0.3.2 | 39; 34; 123 | 2.43 (1.25) | 8.50 | 5.0; 9.2 | 2.2; 9.8 | 0 |
| 5,000 | 0.3.2 | 36; 35; 44 | 1.65 (1.20) | 8.70 | 4.3; 6.1 | 2.0; 6.9 | 0 |
| 20,000 | 421b2afb | 53; 68; 284 | 1.58 (1.24) | 1.97 | 4.6; 9.4 | 3.0; 6.7 | 0 |
| 5,000 | 421b2afb | 44; 36; 88 | 1.73 (1.23) | 2.34 | 13.1; 21.1 | 1.9; 3.4 | 0 |
| 5,000 | 0.3.2 | 88; 33; 59 | 3.44 (3.14) | 8.45 | 4.7; 7.5 | 2.0; 8.5 | 0 |
| 5,000 | 421b2afb | 77; 44; 79 | 1.32 (1.27) | 2.05 | 4.6; 7.3 | 3.0; 6.5 | 0 |
| 5,000 | 421b2afb | 60; 62; 64 | 1.50 (1.23) | 2.21 | 4.0; 7.3 | 3.0; 7.0 | 0 |

Times are in seconds. The first cluster's quarters started 24 s late, which shortened their ramp. Its fourth quarter ran `udp-cut`: p99 1.29 s of 1,414 samples, no stream broken, 89 ms added.

**The first run's violations** are 788 offers without a reply in 10 s, and one stream of a frozen bridge without an error after 81 s. The report lists 100 of the offers. 98 of those, and the stream, were on
one client host, which lost 39% of its time. The network delayed packets to and from client hosts by up to 14 s then, and two fronts and a broker lost 40 to 45% of their time.

**The stall's tail does not grow with the size.** Most of the worst samples that were read are users who ask for 1.5 to 2 Mbit/s on mobile links, which the standby does not carry at that rate.

**The bridge's loss did not improve.** Between the two commits, fronts stopped refusing replacements at overloaded bridges, and bridges served the fronts' links first and skipped the handshakes of cancelled redials.
On one machine that cut the time to arrive. Here the p99 went from 6.3 s in one run to 7.3 s in two, and that of the other users from 5.2 s to 6.5 and 7.0 s.
The later runs had more added delay, so these runs do not show whether the changes cost anything. The survivors used 1.3 of their 4 cores in the first cluster, on hosts that their tunnels brought to 84%.

**The run with 21 s** found a bug. Its bridge announced a congested link 3 s before it froze, so its clients took the silence for an overload.

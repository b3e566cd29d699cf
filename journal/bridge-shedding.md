# A bridge that is short of CPU slows its streams, and keeps its paths

[The bug](bugs/bridge-collapses-past-its-cpu.md) has the symptoms. A backlog must build up in the streams, where only users notice it, and not in the carriers, where clients answer it with more work.

- The event loop has one queue for each class of work: carriers and timers, messages of streams, reads of downloads, and fronts' links. They share its time by weights of 12, 4, 3 and 6.
  A download that waits is read in larger parts, which cost less per byte, so the share falls to what the CPU can serve without a controller.
- A carrier's turn reads all that is queued, and answers in one write. Before, `crypto/tls` and the limit of four reads let a turn take only a few small messages.
- Sessions know how far the loop is behind. They blame no path for that, count no late timer as a pause, and send a whole turn's packets in one burst.
- The overload is declared once input waits 0.4 s. Clients then allow for their round trip again, probe less and send no copies.
- Relays' handshakes get an eighth of the CPU, and up to a quarter more for sessions without a path. From 2.5 s of delay, new streams get a fixed share too.

## Method

600 real clients with 100 ms of round trip ask one bridge for 30 Mbit/s. Each also chats every 5 s and opens a connection every 20 s. Busy processes on the bridge's core take its CPU in one step.
The bridge needs 0.15-0.19 of a core, and **about half of that does not depend on the downloads**. Clients and relays kept their cores 21-60% busy, and 70-86% in the runs marked *.
Other work loaded the rest of the host, and the speed of a core varied by up to two. Each figure is one run of 20-30 s, so differences under a half mean little.

## Steps, with 8.5-10% of a core

| Step (cumulative) | Goodput, Mbit/s | Chat p50, s | Delay of the carriers, s |
|---|---|---|---|
| Before | 0.03, and 687 streams broke | no reply | over 20 |
| Downloads wait for all other work, with an eighth of the time; overload declared without waiting in the queue; 1 s more before a path is late; no copies | 4.8 | 13 | 2-6 |
| Weighted classes, with half for carriers; the gate's term for sessions without a path is bounded; overload declared at once | 17 | 2.8 | 0.8-2.7 |
| Sessions know the loop's delay; a carrier's turn reads all; fronts' links are a class * | 6.0 | 9 | 9-12 |
| The same with twice the weight for carriers | 8.2, 11.4 | 17, 14 | 0.4-2.5 |
| Without deferred replies | 14.1 | 11 | 0.7-1.4 |
| The weights above | 11.9, 7.5, 26 | 9, 12, 0.2 | |

## Steps, with 5.5% of a core

| Step (cumulative) | Goodput, Mbit/s | Sessions on their relay |
|---|---|---|
| Before | 0.4 | 159 |
| The steps above | 2.1, 1.2 | 218, 74 |
| New streams get a share; the collector runs at 200%; [the clients' recovery budget](recovery-budget.md) | 5.5, 1.3 | 401, 58 |
| A client's margin follows its round trip | 5.9 | 581 |

## Each part left out

Later the host was quieter, and the bridge needed only 7.5% of a core. These runs had 5.2%, and the clients had no recovery budget. At this load no single part prevents the collapse; each mostly lowers the delay.

| Left out | Goodput, Mbit/s | Chat p50, s | Opens p90, s |
|---|---|---|---|
| Nothing | 16.2 | 3.3 | 5.7 |
| Classes for streams | 21.0 | 4.9 | 7.7 |
| A carrier's whole input in one turn and write | 17.5 | 3.1 | 10.2 |
| The sessions' knowledge of the loop's delay | 16.8 | 8.2 | 21.6 |
| The client's margin, and the end of copies | 16.6 | 5.2 | 6.5 |
| The share for new streams, and the collector's 200% | 15.1 | 4.2 | 5.1 |

The classes cost goodput here. They keep the carriers' delay, and so the clients' reaction, low when the CPU is shorter still; that was not measured with them alone left out.

The event loop had only 22-38% of the CPU in these runs. The runtime's monitor thread took 14-16%, dials 13%, the collector 6-12%, accepts and handshakes 12-19%, and maintenance 5%.
The runtime has no priorities, so work on goroutines displaces the loop unless it is admitted by the loop. The monitor thread's part is an effect of the small share.

## What lost

- **Deferred replies** (commit "Try answering a session's queued input from its timer", reverted): one answer for all of a round's input, but a second wait in the queue. 11.4 against 14.1 Mbit/s in simultaneous runs.
- **Strict priority for fronts' links**, as before, within the carriers' class: with all clients retrying on the standby, no timer ran for seconds, and goodput was 0.1 Mbit/s *.
- **No priority for reading those links**: 6.2 against 5.5 Mbit/s. That is within the noise, and the priority [shortens a new session](bridge-loss-burst.md#options).
- **A share for new streams from 0.4 s of delay**: after the loss of a bridge its users' opens took 14 s at p50, against 5.4 s with the threshold at 2.5 s.
- **Dropping stale input** was not built. Reading and opening a message costs far less than the write that answers it, and the newest acknowledgement is behind the stale ones.

**Wrong guess: a lower fair share would shed.** The cost is per message, and a rate limit makes messages smaller. Its floor of 512 KiB/s stays, and only curbs the heaviest users.

## Whole cores

`pathfrost-lab bridge-load lab/scale/target-load.yaml --cores 1 --paths 1 --routes direct --surge 0 --arrivals 0 --duration 20s`, one run each, at 42-59% of the generator's cores. Its clients run the real session, but no policy, and ignore the notice of overload.
They therefore send no offers, and the old bridge does not collapse.

| Demand, Mbit/s | Goodput before; now | Chat p50, s, before; now |
|---|---|---|
| 273, of 3,000 users | 252; 270 | 0.20; 0.03 |
| 545, of 6,000 users | 236; 348 | 1.5; 0.13 |
| 1,090, of 3,000 users at four times their rate | 373; 552 | 0.64; 0.08 |

Real clients and their relays take about ten times the bridge's CPU, so a whole core against them needs several machines. That was not run.

## What stands in the way

Below half of the CPU that 600 such users need, their chats, opens and probes alone exceed it. With 1.9% of a core, a quarter of their need, goodput was 1.9 Mbit/s, against a proportional 7.6.
A chat took 32 s and 267 opens failed in 90 s, but no stream broke. That took the clients' recovery budget too: without it 241 streams broke, and 751 in the old version.
Only fewer sessions would help further, and a bridge cannot hand a session's streams to another.

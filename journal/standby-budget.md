# The standby's admission and budget

## Problem
The standby costs the operator money, and shares a front with signaling. Without limits the front is a free proxy. The estimate for 80,000 users
was 30 to 50 Mbit/s in steady churn, and 2.7 Gbit/s for 3 s if 30,000 of them lose their relays at once.

## Proving a session
| Option | Verdict |
|---|---|
| A resume ticket or a front pass | A session has eight, and signaling needs them in the same moment. A session that starts on the standby has none |
| The owner sends the front a tag for the session | Fair shares would follow the session, but a front could link a user's addresses |
| **The owner's first packet** | The owner sends packets only after an authentic attach signal. It keeps two standby paths for each session, so a carrier stands for its session |

The cost is that a false claim reaches the bridge before it is refused. So an unproven carrier gets 96 KiB, spends no volume, and each prefix can always have two.

## Sharing the rate
| Option | Verdict |
|---|---|
| A token bucket for each carrier | Not built. 20,000 full buckets of 32 KiB are a burst of 640 MB, or 50 s at the default rate |
| A queue with deficit round robin | Not built. Uploads have already arrived and cannot be queued, and a response can leave only when a request is held |
| **Credit, repaid max-min fairly every 20 ms** | One rule for both directions. A carrier may owe one quantum, which shrinks from 32 KiB to 2.4 kB as more are in debt |

A closed carrier keeps its slot until its debt is repaid, so reopening gains nothing. Dropped bytes are not charged, or junk could spend the month.

The quantum has a cost. Among over 100 busy carriers at a small rate, one carrier gets at most about 115 kB/s, even if its prefix's share is more:
a test expected 200 kB/s and got 114.

| Test | Result |
|---|---|
| 40 downloads ask for 35 Mbit/s of 8, on a virtual clock | A chat's packets wait under 10 ms. Each download gets over 0.6 of an equal share. A newcomer is refused |
| `regression/standby/beyond-budget`: every relay vanishes for 73 s, and 8 downloads and 6 chats share 1.5 Mbit/s | No stream breaks. Chat round trips are 0.20 s (p50) and 1.36 s (p99). None of 6 newcomers is served. One run at 64% CPU |

## The month
The last fifth of the volume is the reserve. A limit that follows the calendar was rejected, since a block on the first of a month needs the standby as much as one on the last.
Instead one prefix, all sessions that never had a relay, and all precautions each have a bucket that refills at a part of the monthly volume.

**Wrong guess: an idle carrier is free.** Its two polls cost about 110 bytes a second, so 10,000 of them spend 2.8 TB a month, and the default is 1 TB.
The first version also let idle carriers keep their slots: with 4,000 real clients on one front, 27% had a standby, and the others were refused when their relays vanished.
That limit had come from the open-file limit, although a held HTTP/2 request takes no descriptor.
Requests now say whether a relay works. Such carriers get half of the slots and a quarter of the volume, and the slots follow the front's memory.
A client that lies gains only what any session without a relay gets.

The front cannot tell this from the traffic: a quiet chat that lives on the standby looks like a precaution.

**Wrong guess: one default volume suits every front.** At 500 bytes a request, 1 TB allows 2 billion requests, which a metered CDN bills at $2,400, against $85 for the bytes.
A CDN's origin therefore has 100 GB by default. Charging each request as 14 kB, its price in bytes, would have made a busy carrier use its whole rate for headers.

**Wrong guess: a held standby costs only its polls.** A client that watches its front also sends a ping for each second with traffic. So a response now states a *check interval*, which grows
to 10 s as the precautions' volume runs low. Even so, 1 TB suited only about 2,000 concurrent users (*calculated*). The default stays, because it is the operator's money.

## Eight times the users from the same volume
The default volume held standbys for 2,000 users, and the target has 11,000 to 17,000 on a front. The others were refused, kept a spare, and had the old tail of 4 to 5 s when both relays vanished.

A capture showed what a held standby needs. Its probe every 30 s took 304 bytes in and 275 out, and a ping 143 in and 91 out. The hop to the bridge adds about 110 each way for a probe.
But most of the volume is the traffic after each loss of a relay. Here 50 mobile users (60% chat, 25% at 64 kbit/s, 15% at 240 kbit/s) had relays with a half-life of 5 minutes.
Each row is one run of 127 s after the start, at 41% host CPU, with the new charges.

| The user holds | Charged bytes a second | Slots | Standby's share of bytes | Stall p50; maximum (samples) |
|---|---|---|---|---|
| A standby, with a ping every 10 s at most | 116 | 1.03 | 0.9% | 0.68; 1.05 s (8) |
| **A standby and a spare** | 16 | 1.96 | 0.02% | 0.08; 1.00 s (9) |

**Wrong guess: the spare and the standby are alternatives.** A refused user held two slots anyway. Letting it keep the standby too costs a seventh, needs no pings, and has [the shortest stall](standby-policy.md) in a site loss.

| Change | Its own gain |
|---|---|
| A short volume asks for spares before it refuses | 116 to 16 bytes a second |
| The front states a rate, so the busiest users keep spares first | At 8,000 users, 1.4 slots each. A random choice would need 1.7 (*calculated*) |
| Headers are charged like data: as what the front sends, which is half of what passes | A probe costs 420 bytes instead of 590, and a ping 120 instead of 240. Data was always charged so, and sets the most that a month can cost |
| A direct front's response has no header fields | 80 bytes less, which makes it 345 |
| Precautions may use 40% of the volume instead of 25%, and yield to sessions without a relay | 13,400 users on the day's average instead of 8,400 |

| Not built | Reason |
|---|---|
| A probe every 60 s | It would double the capacity again, but a dead front would be noticed after a minute, also where the volume is ample |
| A dynamic HPACK table for responses | It saves no more than omitting the fields, and costs memory for each connection |
| One held request instead of two behind a CDN | The second response after a loss would wait a round trip |

## A lost bridge
A front admits 100 new sessions a second after a burst of 500. When a third of the bridges are lost, 3,300 of its 10,000 users need one at once, which would take 28 s.

| Option | Verdict |
|---|---|
| Raise the rate | Anyone with the link could use it, at any time |
| Let the client name its old carrier | Changes the protocol, and links the two sessions |
| **A credit for the prefix of each established carrier whose bridge stops answering** | No change for clients. Only a session that the brokers admitted earns one, and only in a real outage |

At first a user without a held standby earned none: a metered or idle one, and most users of a CDN. Such a client already names its lost owner as a bridge to avoid, so it now gets
a replacement if the front too finds that bridge lost. Anyone with the link can make that claim during an outage. The claims therefore have a bucket of their own, which cannot take
the credit of a held standby. A bridge's own burst rose from 1,000 to 4,000 new sessions.

## Signaling first
Standby carriers are refused at a shorter scheduling delay than the signaling of the same class, and hold at most two thirds of the front's memory.
Refusing the requests of an open carrier would save little, since they are already parsed. The front spaces them instead.

An offer shares its TCP connection with the client's own standby. In `bench/standby/bulk`, where downloads fill mobile links, 86 offers after a relay's loss
were answered in 0.59 s (p50) and 0.99 s (p90). The study of the prototype had 0.51 and 0.80 s for audio without a standby.

### What a full-size run showed
With 80,000 clients on 20 fronts of four cores, a front took 3.5 to 4.0 cores for each 10,000 users, against 1.45 with the standby off. Signaling's median rose from 0.3 to 0.8 s.
So signaling did wait behind the standby. The first rule had three faults: it began only at a delay of 10 ms, it did not slow requests from clients, and it exempted full responses.

`BenchmarkStandbyCost` has one front, 60 bridges and 4,000 carriers. Its profile showed no hot function of ours. A third was the scheduler's wake-ups, and the rest was
`net/http` and the collector, so the cost follows the number of requests. One part was ours: a timer that is reset makes the runtime scan all timers, which took 13% with chats.

These are single runs. The load generator shares the front's three cores, and the host's load average was 70 for the first column and about 400 for the others.

| Phase | Before | After, without the throttle | After |
|---|---|---|---|
| No carrier, 60 links | 0.16 cores | 0.15 | 0.15 |
| Idle: a probe every 30 s | 0.74 cores, 499 MiB | 0.26, 412 | 0.27, 402 |
| And a ping every 2 s | 0.78 cores | 0.43 | 0.42 |
| A message every 10 s | 0.87 cores | 0.49 | 0.49 |
| 250 calls without relays | | 1.45 cores; signaling p90 843 ms | 0.88 cores; 45 ms |

The gain when idle is from two changes, which were not measured apart. A direct front holds a precaution's polls for 70 s, and a probe no longer adds polls.
An idle carrier then sends one request in 30 s, where polls alone took six. Behind a proxy the 12 s remain.

The throttle raises the spacing of every carrier while the scheduling delay exceeds 5 ms. It leaves 250 requests a second for each core, or a busy host would slow a standby that is not the cause.
The test of this case changed with the rule. It has 20 busy carriers instead of one, and its bound on their packets' delay rose from 1 s to 2.3 s.

| Not built | Reason |
|---|---|
| Ending precautions while CPU time is short | An idle one now costs less than the offer for the spare that would replace it, and those offers would come at the worst moment |
| Fewer heartbeats | The empty front's 0.15 cores include them. They cost a wake-up only while the front is otherwise idle, and halving them doubles the time to find a silent bridge |

### A host that is late
On many machines, one front's host lost 42% of its time to other guests. Waking an idle core then took 17 ms at p90 and 45 ms at p99. The front used 0.35 of its four cores, yet refused 6,204 standbys for overload.

| Option | Verdict |
|---|---|
| The least or the median of recent delays | Shedding empties the queue too, so a real overload would be admitted in waves |
| The CPU time used during a delay | A small quota and a late host give the same ratio |
| The host's steal and idle time | It misses quotas and pinned processes |
| **Ignore up to 250 ms while the front uses under 30% of its cores, and nothing from 60%** | Refusals cannot free more than the front uses. A front with a small quota sheds that much later |

### A mass loss at 6,667 users a front
On many machines, a third of 20,000 users' relays vanished, and three fronts of four cores had all the users. The stall's p99 was 14 s. Each front used 1.1 to 1.5 cores, on a host whose packet rate was the limit.
The spacing stayed at 1 s for over 20 s, and delayed chats like downloads. Clients whose standby had ended were refused a new precaution, 11,600 times at one front, and asked for spares instead.

A capture showed that a user with 64 kbit/s already made only one request for each chunk. But Go's client wrote its header, its body and each window update in a packet of their own, and the front acknowledged each.
`BenchmarkMassLoss` has the target's traffic mix. These are single runs, with the front on one core of a host that was about 60% busy.

| Change | Carriers | Before | After |
|---|---|---|---|
| One packet for each request, no packet for a window update, and at most 1,000 checks a second | 1,200 | 19,200 packets a second in the loss, 3,400 before it; 0.49 cores | 13,300; 2,700; 0.49 cores |
| The carriers' timers on the event loop, responses without regrowth, and a lazier collector from 30% utilization | 1,200 | 0.56 cores in the loss, a quarter of it collection | 0.40 |
| The spacing lets four messages pass at once | Virtual clock | A chat's second packet waited up to 1 s each way | No wait |
| A precaution is no longer refused for lack of CPU time, and 1,200 requests a second and core are free, not 250 | | Not measured alone | |

The first `Spacer` kept the time at which its burst would be free again. When the spacing fell, a carrier then waited up to four of the old spacings. It now keeps a count.

## The first responses after a loss
Traces of the stall showed two faults of TCP at the front. Every earlier figure was measured on a host whose default is BBR, but Debian's is CUBIC, which allows about 25 kB/s at 2% loss and 0.4 s (*calculated*).
The front now selects BBR for its own listener. Changing the host's default was rejected, since volunteers install the same package.

The worst samples of `site-loss`, 1.7 to 2.1 s, had lost the last packets of the first responses. Both held requests were used, so nothing followed, and TCP probed only after two round trips.
A PING 80 ms later lets its acknowledgement show the loss after one. An unknown frame type would need no reply, but Go's client logs it. Its gain was not measured alone.

## The default rate
With those changes, one front with 6,667 real users had a p99 of 4.1 s in the same loss, and used 1.3 cores. The tail was downloads: a third of the users asked for 200 Mbit/s, and the default rate was 100.
The volume bounds the cost, so the rate only has to protect the link, and to keep a lasting demand from using up the month in hours. It is now 400 Mbit/s, and falls to the old 100 after about 21 GB beyond the pace.

After the loss of a third of the bridges, that front took 1.0 cores for a minute instead of 0.45, for sessions that repeated their packets to a silent bridge. Those carriers now get a spacing of 1 s.

**Wrong guess: the front's drops cause the long waits beyond the rate.** Twelve mobile users with 272 or 2,000 kbit/s shared 2 Mbit/s after losing their relays. A queue that drops later only delayed the repair.
These are the longest waits of the heavy downloads in two seeds; the second had 6 to 8% of its packets late.

| Queue | Median user, s | Worst, s |
|---|---|---|
| **64 KiB, and drops after 400 ms** | 1.0, 3.0 | 3.6, 5.7 |
| 64 KiB, and drops after 3 s | 1.6, 5.7 | 3.5, 6.9 |
| 256 KiB, and drops after 8 s | 1.9, 5.9 | 4.5, 9.9 |

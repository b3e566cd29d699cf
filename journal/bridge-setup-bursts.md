# Dials, handshakes and accepts wait in the event loop

After a bridge's loss, its users' new connections took 7.3 s or more at p99. The survivors used only about one of their four cores, and sessions were created 3 to 5 s after the hello.

Three mechanisms admitted work that runs on goroutines: a gate for relays' connections, a throttle for sessions' handshakes with one worker for four cores, and a share for streams from 2.5 s of delay.
The throttle allowed one handshake in 4 ms of CPU time whenever the node was behind and used under a core, which is 2.7 s for 670 users. One mechanism replaces all three:

- Dials, searches, handshakes and accepts are classes of [the loop's fair queue](bridge-shedding.md). The loop yields after each, so the backlog stays where there are priorities.
- While dials or handshakes wait, downloads and accepts are suspended, for up to 3 s and a ninth of the time. Handshakes then weigh most, since their users have more round trips ahead.
- In a lasting overload the weights are 24 for carriers, 12 for messages, 8 for downloads and dials, 6 for fronts' links, 4 for accepts and searches, and 3 for handshakes. [Sessions without a working path](bugs/starved-bridge-serves-abandoned-dials.md) raise that of accepts to 24.
- [Beyond 16 waiting dials](bugs/one-sessions-opens-pause-all-downloads.md), those of a session have a weight of 4 and are no burst.
- A user's relay [later dials the new owner](#forwarded-successors).

## Method

600 real clients with 100 ms of round trip ask three bridges for 30 Mbit/s. Busy processes leave each bridge a tenth of a core, of which it uses 55%. One freezes, and 0.5 s later every user opens a connection and has 100 bytes echoed.
Clients and relays kept their six cores about 70% busy in the burst. Other work on the host changed the speed of a core by up to two, so the builds alternated. Times are from the open, and the round trips allow 0.4 s.

| p99, s | The frozen bridge's users | The others | Offers; redials |
|---|---|---|---|
| Before | 4.9, 3.7, 4.2 | 4.2, 3.2, 3.8 | 550-730; 540-600 |
| Clients that spare a bridge which a front hears | 4.4, 3.5, 6.0 | 4.0, 2.9, 4.5 | 50-100; 200-340 |
| Those clients and this change | 2.5, 2.9, 2.9 | 2.1, 2.5, 2.5 | 40-70; 190-300 |
| The same with [the fix for disconnected sessions](bugs/starved-bridge-serves-abandoned-dials.md), on a busier host | 3.5; the last took 7.1 | 3.0 | |
| Without a standby, 480 users: those clients | 8.4, 9.0, 8.1 | 3.6, 2.6, 2.3 | 280-400; 520-710 |
| The same with this change | 7.8, 6.4, 7.3 | 1.9, 1.9, 2.5 | 250-280; 760-800 |

## Where the time goes

The survivors compute throughout. These are percent of their CPU time in the 5 s from the freeze, in one run each. The second includes 1.5 s after the burst, in which the relays' TLS runs.

| | Before | Now |
|---|---|---|
| Sessions' handshakes, and input from the front | 12 | 13 |
| Dials, and the start and end of their streams | 13 | 19 |
| Input from relays, timers and links | 24 | 24 |
| Reading origins | 11 | 10 |
| Relays' TLS | 13 | 7 |
| Maintenance and the collector | 7 | 4 |
| The runtime, the loop itself and the rest | 20 | 23 |

A new session costs about 0.7 ms, a short connection 0.3 ms and a relay's connection 0.9 ms. **The limit** is the first two alone: 0.32 CPU-seconds, or 1.6 s for both survivors, and 2 s with the round trips.
The profile within each part is flat. Its largest items are `connect` and the key exchange, at under 5% each.

## What was tried

Each is one run, so differences under a third mean little.

| Option | Result |
|---|---|
| One queue for dials and handshakes, accepts held for 3 s, downloads at their usual weight | 5.6 and 5.9 s, against 5.3. Relays' TLS took a third of the CPU while opens still waited |
| Suspending accepts but not downloads | 3.1 s, against 2.9 for both and 3.1 to 3.5 before. Both are suspended; this does not show what downloads add |
| In a lasting overload, weights of 12 for fronts' links and accepts, and 6 for downloads | 4.4 Mbit/s with 4% of a core, against 10.2 |
| Nearly strict priority for carriers | With 2% of a core 550 sessions kept their relays, against 100 to 130. A chat took 39 s |
| That, and downloads six times the weight of messages | 3.7 Mbit/s with 2% of a core, and chats took 56 s or got no reply |
| Dials at half their weight | With 7% of a core an open took 5.5 s, against 1.3 |
| No extra share for sessions without a path | 239 streams broke, against 24 |

**Wrong guesses.** I expected one hot spot, and then that the clients' needless redials and offers were most of the burst. Removing nine tenths of the offers alone gained nothing measurable.

## A lasting overload

600 real clients ask one bridge for 30 Mbit/s, and also chat and open connections. The builds ran side by side on a busy host, where the bridge needed about a tenth of a core. No stream broke.

| Share of a core | Goodput, Mbit/s: before | Now | Chat p50, s: before | Now |
|---|---|---|---|---|
| 7% | 4.9, 17.3, 16.4 | 11.6, 17.5, 17.4 | 17, 1.1, 3.4 | 4.0, 1.6, 2.2 |
| 4% | 3.7, 7.1, 7.0 | 8.9, 11.2, 5.7 | 24, 14, 17 | 13, 7.5, 14 |
| 2% | 1.4, 1.7, 1.0 | 1.2, 1.8, 2.0 | 43, 32, 33 | 32, 27, 30 |

On a quieter host one run of the new build gave 30, 14.4 and 4.0 Mbit/s. [With a whole core](../docs/performance/bridge.md#overload) and a load generator, goodput at four times the capacity is 94% or more of that at capacity.

**What stands in the way** of 80% with real clients: a carrier's turn costs about 80 µs, and a waiting client has a message or a probe ready for every round.
With 2% of a core, one round over 600 carriers takes 4 s or more even at strict priority, so that downloads wait for their acknowledgements and paths become suspect after 6 s. Maintenance takes a further 13%, mostly in cache misses.
Rarer probes would delay the report of a broken session beyond its 75 s. Weights only move the shortage between chats and downloads.

## Forwarded successors

A relay that leaves a lost bridge draws another at random, and so does the front that creates the successor. With 36 survivors, 87% of the new channels were forwarded, and stayed so for the life of their relay.
The client now asks such a relay to dial the owner, 10 to 40 s after the lost owner's sessions have ended. That costs one more handshake for each user, outside the burst. Only a simulation tests it, and its gain in CPU time was not measured.

Naming one bridge to both the front and the relay would avoid the forwarding altogether, and was not built. A relay cancels a named dial once its old bridge is silent, and cannot tell a lost bridge from one that holds the dial back.

## Cost

A survivor's downloads pause for up to 3 s in a burst, where they used to fall to about a quarter of their rate. A relay whose dial is held for 1.5 s also dials a second bridge.
In `congested-bridge` the longest wait was 3.3, 3.5 and 4.8 s against 6.3, 4.6 and 4.9, and chat's p99 0.6 to 0.8 s in both, with 10 to 24% of packets late.
In one run each of `volunteer-upload-100ms` and `volunteer-upload-25ms`, the volunteer kept 81 and 74%, against 81 and 76%.

## Left

On hosts that lost half of their CPU to other machines, a brief congestion cut the fair share to 1,861 B/s, and it took 8 s to double back. Most sessions are slow, so a small fall in the measured rate gives a very low max-min share. No change was tried.

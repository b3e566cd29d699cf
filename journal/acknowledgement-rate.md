# Acknowledgements on a throttled uplink

## The problem

A censor can throttle the uplink to 10 or 32 kbit/s and leave the downlink alone. In `throttled-uplink`, chat beside a download then took 21 s and 14 s at p99,
against 0.9 s and 0.5 s over direct TCP. Seven offers had no reply for 11 to 32 s, and three healthy paths closed.

An acknowledgement costs about 150 bytes on the wire, so 10 kbit/s carries 8 a second. The receiver sent 33 a second on each path. TCP escapes because its
window is clocked by acknowledgements. Ours counts their delay as part of the round trip, and keeps its rate.

## Options

The simulator ran a download and a message every 2 s. Cells are chat p99 and the download's rate, with two paths.

| Option | 10 kbit/s, 3 s queue | 32 kbit/s, 1 s queue | 32 kbit/s policer |
|---|---|---|---|
| No change | 61 s; 2.8 Mbit/s | 9.8 s; 6.5 | 4.7 s; 8.2 |
| Each path asks for a delay of half its reverse queue | 7.6 s; 4.0 | 1.7 s; 4.8 | no effect |
| The same, with the whole queue | 5.6 s; 4.2 | 1.3 s; 5.1 | no effect |
| Half the queue, decaying by 5% an acknowledgement | 7.3 s; 6.4 | 0.9 s; 7.9 | no effect |
| The session measures the link and gives acknowledgements 25% | 3.3 s; 6.7 | 0.9 s; 8.2 | 1.1 s; 8.2 |
| The same, and margins and probes follow the limit | 0.9 s; 6.4 | 0.8 s; 8.2 | 0.8 s; 7.9 |
| **The same, with 15% and slower growth** | 0.9 s; 5.7 | 0.7 s; 8.2 | 0.7 s; 7.4 |

A delay in proportion to the queue needs no state, but keeps the link full. The base delay then creeps up, and a policer shows no queue at all.
Slowing the download instead was not built: acknowledgements are sent by time, so it would have to fall to a few packets a second.

The sender decides, because every acknowledgement shows it the reverse delay, and because it must know the delay to tell when a reply is late.
The request rides in each data packet as an extension. It therefore needs no state or retransmission, and earlier programs skip it.

## False alarms

The first detector also fired on ordinary mobile links, and raised the p99 stall of uploads from 1.26 to 2.27 s. Each cause needed its own answer:

| Cause | Answer | That p99 |
|---|---|---|
| The start of an upload builds a queue | Only samples of small packets count | |
| A burst of loss takes several packets | Gaps count, not lost packets | 1.44 s, with the first |
| One burst leaves a gap on every path | The share of gaps spans 24 packets | 1.26 s |

A volunteer's own upload behind a 500 ms queue can still set the limit for some seconds. The download beside it loses up to 6%.
Apart from that, `BenchmarkCongestionControl` did not change beyond its noise.

## What else filled the link

Captures showed that acknowledgements were only the first cause.

| Cause | Change | Effect |
|---|---|---|
| A hello takes 1 s to send, so it was late and repeated every 200 ms. Padded probes then kept the queue full | Full-size repeats share 400 bytes a second until the session has delivered 8 KiB/s | Simulated handshake: queue 3.4 s for over 8 s, now 1.4 s for 2 s |
| The client tried further relays for the transfer, at 8 kB a try | `Stats.Bulk` is false under the limit | Lab chat p50 1.9-3.1 s to 0.7-0.9 s, with the next row |
| DTLS repeated its flight from 50 ms on, and ICE its checks every 100 ms | Both wait for the part of the round trip above 500 ms | |
| A rendezvous queued 3 s ahead of a probe, which started a second one | A path whose large packets all took 500 ms longer than small ones gets three times that as a margin | p99 of the worst seed 12.1 to 8.4 s |
| The standby's TLS handshakes timed out and were repeated | Such a client holds a spare instead | None measured |
| The queue never emptied after the handshake, so it passed for the route's delay | A base round trip beyond 1 s counts as a queue | p99 4.6-9.2 s to 3.1-6.9 s |

Wrong guess: clearing the missing size when a late path delivers in order did not shorten the handshake's queue, because the path was late again at once.
A first padding budget of half the peak rate delayed the report of a break by up to 2 s on a path that drops only large packets.

## The lab's result

These are three seeds of `throttled-uplink` with native relays, at 36-42% CPU. No stream broke, and no healthy path closed. The target for chat is 5 s.

| Standby | Chat p99 at 10 kbit/s | At 32 kbit/s | Offers without a reply for 10 s |
|---|---|---|---|
| Off | 3.7, 3.1, 3.2 s | 1.4, 3.0, 1.2 s | 0 |
| On | 7.6, 8.5, 7.9 s | 1.2, 1.7, 1.7 s | 2 |
| **On, and a path whose full packets all took 1.5 s counts as throttled** | 3.4, 7.9, 4.7 s | 1.0, 1.5, 1.5 s | 0 |

What remains is the standby at launch: its request times out behind the relay's setup, and the client dials the front again with 2 kB of TLS each time.
In `throttled-uplink-churn`, before the last row, no stream broke on three seeds and one offer waited 11.9 s. Chat's p99 was 17-37 s and 2.7-7.8 s, since each new relay takes 7 s of the narrower link.

## Browser relays

The SACKs that keep a browser's window open take up to 2 kB each half round trip. When they queue, the window stays full and calls for more.

| Chromium relays, one run each, at 55-85% CPU | 32 kbit/s: chat p50; p99; download | 10 kbit/s: chat p50; p99 |
|---|---|---|
| No change | 2.0; 20.9 s; 0.51 Mbit/s | 7.7; 21.7 s |
| SCTP infers the limit from the session's late writes | 1.1; 9.6 s; 0.48 Mbit/s | 4.4; 10.6 s |
| **The session tells the carrier** | 0.39; 6.2 s; 0.87 Mbit/s | 5.9; 20.7 s |

Inference failed at 32 kbit/s, where the session's delay is mostly too short to notice. At 10 kbit/s the setup with a browser keeps the link full from the first second, so
neither end ever sees a small packet pass quickly. Timeouts then start further rendezvous. No stream broke, but this case is not solved.

## Limits

The limit starts about 2 s into a download. With four paths at 10 kbit/s the queue overflows before that, and one message took 6 s.
Behind a policer of 10 kbit/s, two paths gave a chat p99 of 2.3 s, and four lost healthy paths.

## Every byte at 10 kbit/s

Captures of four clients showed where the first 45 s went, in which the link carries 56 kB.

| Use | kB | Cause |
|---|---|---|
| TCP to the front | 26-35 | The session repeated its padded hello and its key exchange into the standby, and TCP retransmitted all of it |
| The relay's path | 10 | Two or three hellos for each path, and 6 acknowledgements a second until the owner had measured the link |
| ICE checks | 5 | One every 100 ms until the first answer, and one every 900 ms to each vanished relay |
| STUN, and ICMP for its late answers | 4 | |
| DTLS | 2.5 | The flight was sent two to four times |

The cause was the same everywhere: each layer repeated on its own timer, and only the session knew that the link was throttled.

| Change, one run of four clients each, at 23-35% CPU | Chat p99 | With a relay killed every 24 s per client: p50; p99 |
|---|---|---|
| None | 7.1 s | 6.4; 54.7 s |
| No repeated hello over TCP, no copies, checks that back off | 6.6 s | 2.0; 26.3 s |
| The client reports the throttle, so acknowledgements are limited from the first byte; ICE and DTLS of new carriers know it too | 1.7 s | 1.1; 18.2 s |
| A full-size probe is repeated only once it is lost; the standby's rate follows the limit | | 0.7; 10.2 s |

Wrong guess: that the standby's waste alone kept the first row high. Removing it gained 0.5 s, because the download's first ten seconds filled the queue anyway.

Three seeds of both benchmarks ran beside 0.3.2, at 36-50% CPU. No stream broke in any.

| | 0.3.2 | Now |
|---|---|---|
| `throttled-uplink`: chat p99 at 10; at 32 kbit/s | 22-24; 4.8-9.0 s | 1.7, 2.3, 1.4; 0.8-1.2 s |
| `throttled-uplink-churn` | 50-61; 8.0-8.5 s | **7.8**, 2.2, **10.1**; 2.9-4.3 s |
| Offers without a reply for 10 s | 21 | 0 |

Each remaining miss began with two rendezvous at once, a spare and a resume. One takes 4 s of the link; two took 15-20 s, and often both failed.

Through Chromium relays, two runs of two clients at 10 kbit/s gave a chat p99 of 15.8 and 8.1 s, the second with one rendezvous at a time. In it one offer waited 10.3 s.
SCTP's setup and its own acknowledgements keep that link two thirds full.

## A browser's setup at 10 kbit/s

`throttled-uplink-browser` has four clients on Chromium relays. Captures showed that a relay's path attached 19 to 23 s after launch, and that the queue from then had not drained when the chat began.

| What a setup sent | Bytes | Change |
|---|---|---|
| A response to each of Chromium's 16 checks a second | 1,500 | One for each queue delay. A check of our own that is unanswered after 500 ms counts towards that delay |
| The DTLS flight and its Finished, three times each | 1,600 | Repeats wait for four queue delays |
| An `ack` for each repetition of the relay's `hop` | 500 | One, and then one every 3.2 s |
| SCTP's cookie before every datagram, and a restart after each timeout of the browser | 90 each; 280 each | Neither behind a queue |
| An offer and a front connection in advance, because the queue made a path late. Its STUN requests timed out and started a classification | 4,000 | Not while throttled |
| The attach signal, up to 11 times | 3,600 | A path whose ICE round trip exceeds 1 s starts from a guess of 2 s |

| Build, at 41-56% CPU | Chat p99 of each run, s | Slowest download, Mbit/s |
|---|---|---|
| Before | 8.0, 10.6, 10.2; healthy paths closed in two runs | 0.24 |
| The first four rows | 5.5 | 0.27 |
| And the fifth | 4.2, 4.4, 9.2, 5.4 | 0.27 |
| **All six** | 5.2, 4.2, 3.4 | 0.25 |
| The first five, and a SACK every 600 ms instead of 300 | 5.9, 4.4 | 0.20 |
| The same every 900 ms | 6.3, 13.2 | 0.15 |
| All six, and six optimistic SACKs when the window is full | 5.6, 4.2, 3.9, with a p50 of 1.2 instead of 0.6 | |
| All six, and a restart at most every 3 s | 2.6, 3.4, 5.9, with a p50 of 1.1 and a third of the rate | |

The last two rows ran six networks on three cores, which may explain their p50. No offer waited for 10 s in any row.

Wrong guess: that SACKs were the cause. Rarer ones freed a quarter of the link, but replies then waited longer in the browser's own queue.
What remains is the spare, which the client requests when the chat begins. Its 5 kB take 4 s of the link.

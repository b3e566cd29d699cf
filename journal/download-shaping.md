# Keeping a download from overflowing the relay's queue

This entry is about the first transport, with a reliable stream under each path. [datagram-session.md](datagram-session.md) replaces it.

## Problem
Three figures missed: Chromium relays sent 1.22 bytes per payload byte, 10 MB through 1 Mbit/s relays took 29-32 s, and one 50 Mbit/s
relay gave 16-25 Mbit/s on a busy host. SCTP's congestion control was not to be overridden.

## What the captures showed
Gaps in the DTLS sequence numbers give every lost packet without decryption.

| Guess | Finding |
|---|---|
| Messages do not fit Chromium's packets | Wrong. 80% of its packets were full, as with a native relay. |
| Credits, the stream window or CPU limit the fast relay | Wrong. Its rate halved every 7-25 s with no loss on the link: the client's UDP socket buffer (about 90 packets) overflowed whenever the reader was late. |
| Acquiring four relays costs the slow download its 5 s | Mostly wrong. All four are attached after 4 s. The rest was queue overflow and its recovery. |
| The session's cap is too high | Partly. Most overflows began with a burst that the session did not send. |

The bursts came from the WebSocket hop. TCP BBR holds its window at four packets for 200 ms every 10 s, and then delivers the backlog at
once. Chromium does not pace, so it put 200 packets into a queue of 50, lost 100-190 of them over the next second, and needed 8 s to regain
its rate. Any TCP loss or pause upstream does the same, so the fix has to be at the last hop.

## Design
During bulk transfer the client estimates the hop's capacity from packet arrivals. It lowers the receive window in its SACKs to 1.4 times
the bandwidth-delay product, which bounds the standing queue. It also sends the relay a pacing rate of 1.4 times the capacity, because
that window still overflows the queue if it is sent into an empty pipe at once. Both only slow the sender. They cost no slot, 5 bytes per
change of rate, and a censor sees fewer bursts.

## Each change alone
Seconds, with relay bytes per payload byte. Three seeds on four shared cores; the last row is from an idle host.

| Build | 50 MB, four Chromium relays | 10 MB, slow native relays |
|---|---|---|
| 1 MiB socket buffer | 31.8, 33.9, 33.0 (1.19-1.25) | 30.1, 28.8, 29.5 (1.15-1.20) |
| That and the window | 31.5, 29.5, 30.4 (1.14-1.17) | 25.8, 25.8, 25.8 (1.13) |
| That and pacing | 30.8 (1.19); 41.9 and 171 on overloaded cores | 28.6, 28.2, 29.8 (1.14-1.16) |
| All three | 26.5, 26.5, 26.4 (1.12) | 25.8, 25.8, 25.7 (1.13) |

The socket buffer alone took 100 MB through the fast native relay on busy cores from 14-27 Mbit/s (two runs of 80 and 150 MB) to 38 (one run).

Before (`cfdb450`) and after (`6d6686d`), alternately on an idle 32-core host at 10-47% CPU:

| Scenario | Native before | Native after | Chromium before | Chromium after |
|---|---|---|---|---|
| 50 MB, good | 28.7, 28.1, 27.5 | 25.5, 25.5, 25.4 | 33.3, 34.3, 34.3 | 26.5, 26.5, 26.4 |
| Its bytes per payload byte | 1.10-1.11 | 1.10 | 1.24-1.26 | 1.12 |
| 50 MB, one match | 93.6, 92.0, 95.0 | 89.7, 89.7, 89.5 | 107, 109, 117 | 91.5, 94.3, 91.6 |
| 200 MB, 50 Mbit/s relay | 38.8, 38.7, 38.6 | 39.4, 38.7, 38.8 | 65.8, 40.2, 77.7 | 40.3, 40.1, 40.3 |
| 10 MB, slow | 28.2, 28.4, 28.8 | 25.8, 25.8, 25.7 | 30.2, 28.7, 29.7 | 26.7, 26.9, 26.9 |
| 10 MB, lossy | 20.7, 15.5, 18.7 | 16.1, 19.8, 18.9 | 19.7, 17.8, 21.1 | 17.6, 17.8, 19.8 |
| 5 MB upload, lossy | 13.3, 13.6, 13.3 | 14.1, 14.0, 14.9 | | |
| Chat p99 during a download | 0.34, 0.33, 0.35 | 0.28, 0.30, 0.28 | | |

So the fast native relay was slow only on a busy host. The upload is not shaped, and why it took 0.7-1.6 s longer was not diagnosed.
On 12 random client links (one run each way) shaping left the median download at 4.9 s against 4.5, and cut chat p99 from 4.9 s to 2.3.

The 171 s came from starved browsers, and raised the question whether shaping spirals down under load. With twelve busy loops on the four
cores, 12 MB took 39.1 s with shaping and 38.5 s without through Chromium, and 25.7 and 27.6 s through a native relay (one run each).

## What failed
- **Counting only runs without idle gaps.** A paced flow below the capacity has gaps between its frames, so the estimate stopped rising:
  the fast relay sat at 6 Mbit/s for 2 s, and Chromium needed 20 s to reach 50. Leaving idle time out of each sample fixed it.
- **The maximum of the slowest of three samples.** Pauses in the emulator made it 10-20% too high, which on the fast link lost 1,700
  packets and ended in a timeout. The lower quartile of twelve is within 5%.
- **Letting pion wait for the receive window.** It raises its congestion window whenever data is pending: to 2 MB with 110 kB in flight
  in a test, after which a loss would not have slowed it. Writes now wait outside pion.
- **Another TCP congestion control on the bridge** was not tried. It would remove one source of bursts, and cost lossy volunteers throughput.

## Not measured
A competing TCP flow on the volunteer's uplink, and Wi-Fi aggregation. Aggregation should raise the estimate, which
loosens both limits. If two round-trip samples exceed what the window can cause, the window is sized for them, so that it does not yield.

## Last figures of the reliable carrier
| Scenario | Figure | Runs | Host CPU |
|---|---|---|---|
| `fat-download`: 200 MB through one relay of 50 Mbit/s, launch included | Native, Mbit/s | 41.0, 40.8, 40.5 | 37-39% |
| | Chromium, Mbit/s | 39.2, 39.7, 39.4 | 36-39% |
| `good-download` through four Firefox relays | 50 MB, s; relay bytes per payload byte | 27.0; 1.12 | 46% |
| `long/narrow-churn`: 50 MB on a 200 kbit/s link | Time; stalls; longest stall | 2,583 s; 10; 2.6 s | 56% |
| | Slots per session; bytes received per payload byte | 2.13; 1.28 | |
| `healthy-paths`: five session-hours at 1-3% loss | Healthy paths closed | 0 | 59% |
| `idle-release` | Slots held at the end of six minutes | 0 | 54% |
| `short-pool`: 36 clients, 40 slots | Share served with spares; with one match each | 1, 1, 1; 1, 1, 1 | 56-73% |
| | Longest launch to first byte, likewise, s | 6.9, 5.9, 4.4; 1.6, 1.6, 1.7 | |
| The same with 48 clients (`--set clients.2.count=32`) | Share served, likewise | 0.83; 0.83 | |

The fast link carries at most 45.8 Mbit/s of payload. In a short pool a newcomer waits while spares are revoked.

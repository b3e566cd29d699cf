# A TCP carrier to open relays

## The problem

Iran blocked UDP and WebRTC in 2025 and 2026. With UDP dropped, a request failed after 75 s. With UDP policed to 256 kbit/s, 2 MB took 71 s,
where TCP took 0.6 s. The standby then carries a session, but at the operator's cost and only while a front is reachable.

## The form on the wire

| Option | For | Against |
|---|---|---|
| **ICE-TCP (RFC 6544) under the same DTLS and SCTP** | It is what a browser sends to a conference server without UDP. The match's password already authenticates the first packet. Only a `net.PacketConn` is new | The first bytes are a recognizable STUN check. SCTP, DTLS and the session take 8% of the link |
| TLS with a WebSocket | It passes filters that allow only TLS | A volunteer has no name or certificate, so the handshake would be unlike any site's. Port 443 needs privileges. Not built |
| TURN over TLS | Browsers do this too | The same certificate problem, and a third protocol layer. Not built |
| Random bytes | No signature | Filters for fully encrypted flows exist. Not built |

Chromium 156, given a passive TCP candidate, sent a two-byte length and a check of 100 bytes every 125 ms. It differed from its UDP check in the
priority (`0x50001eff` for `0x6e001eff`), and nominated from the first. The client does the same. Pion's `TCPMuxDefault` was not used: it routes by username
before any integrity check, and closes at once on a bad first packet, which shows a prober where its parser stops.

One connection for each match made two things simple. A replay of the first check finds no match, and the end of the connection ends the carrier.

## The proof and the groups

The probe dials only the address that has just answered its UDP check, so it cannot be aimed at a third party. The result is one bit of the signed class.
Brokers of the previous release reject such a proof, so probes are upgraded after them. A second proof would have avoided that order, at the cost of a field that only old brokers need.

Three groups join the twelve, which fits the 16 bits of a set. They stay open relays for every other rule.

*Wrong guess:* that the waitlist alone would keep the slots. With 12 clients on 12 TCP slots and UDP cut, the clients asked for both kinds. Their UDP offers, which had
no STUN mapping, took 30 of the first 33 slots handed out and held them for up to 15 s, and seven streams broke. Such an offer now waits behind offers for TCP, and as a spare leaves half the slots free.

That still let the first offers of a launch take every free slot: seven clients on nine slots needed up to 24 to 28 s. Refusing such offers at the broker would lock out released clients, and
networks that block STUN and unusual TCP ports but pass other UDP. So the client marks the offer, until TCP has failed it. The same launches then took 3.8 to 3.9 s.

A match whose UDP was cut kept its slot until the relay's ICE checks had failed for long enough. The bridge now tells the relay when the owner closes the carrier's last path, and the relay treats the carrier as stalled.
A full relay advertised the slot 7 s after the cut instead of 22 s (one run, four users who moved to TCP relays). Users left with only the standby gain nothing, because their path stays open for 25 s.

## The rate

The link has 20 Mbit/s, a queue of 100 ms and a round trip of 170 ms, and the download 30 MB. Direct TCP with BBR takes 14.0, 14.5 and 14.9 s at 0, 1 and 3% loss.
Headers limit the carrier to 92% of that. The rows are single runs with two or three downloads each, on one path, beside chat.

| Option | Seconds at 0%, 1%, 3% | Chat p50 in s at 0%, 1%, 3% |
|---|---|---|
| The controller for datagrams | 16, 22-25, 28-31 | 0.25, 0.34, 0.33 |
| Without the estimate of capacity by packet pairs | 17, 23-24, 28-35 | 0.26, 0.34, 0.35 |
| That, and a delay up to the jitter is no queue | 16-17, 18-19, 19-22 | 0.28, 0.45, 0.50 |
| The same with three times the jitter, so hardly any limit | 17, 20-21, 20-21 | 0.34, 0.42, 0.60 |
| A startup like BBR's, then pacing at the mean rate | 16-17, 19, 21-23 | 0.24, 0.39, 0.39 (p99 up to 2.2) |
| Pacing at the mean rate with a gain that follows its growth; window 1.5 times the product | 16, 17-21, 19-21 | 0.27, 0.42, 0.49 |
| The same with a window of twice the product | 16, 16-18, 18-19 | 0.55, 0.65, 0.66 |

The second, fourth and fifth rows ran on a busy host, with up to 10% of the packets late.

Each loss holds up a round trip of packets, and at 2,000 packets a second there is nearly always one. The controller read that as a queue.

*Wrong guess:* that the kernel controls the hop, so that the session needs only a large window. `TCP_INFO` showed a pacing rate of 7 to 8.6 MB/s on a link of 2.4 MB/s for the whole
download. BBR leaves its startup only on samples that the application does not limit, and a relay's nearly always are. Each burst of the session overflowed the access link, up to 678 segments
were resent in 300 ms, and the round trip reached 1 s. So the session paces, from a rate over three round trips.

The last two rows trade chat for rate, so the session uses both: its usual small headroom and a short delay filter while it has a conversation, and otherwise the large window.

Six downloads for each cell, in three alternating runs at 15 to 17% CPU, with the client's own choice of matches:

| Share of direct TCP | 0% | 1% | 3% |
|---|---|---|---|
| Alone, before and after | 0.88, 0.88 | 0.79, 0.86 | 0.69, 0.84 |
| Beside chat, before and after | 0.89, 0.87 | 0.75, 0.81 | 0.74, 0.71 |

One retransmission could hide a round trip's growth, which ended the fast rise of the pacing rate. The growth now decays by a factor in each round trip. Mean seconds for five downloads at 3% loss on three cores, two runs each:
21.9 and 21.5 without decay, 20.3 and 19.3 at 0.7, and 19.2 and 21.0 at 0.85. It is 0.8.
On idle cores the gain did not hold: three runs had 0.83, 0.82 and 0.81 of direct TCP with it, and 0.81, 0.84 and 0.81 without, so the target of 0.85 is still missed. It stays because the worst simulated seed with random loss
gets 0.54 of the link instead of 0.29. The simulated means are 0.69 and 0.74 for one and three paths, against 0.72 and 0.63.

The simulator's TCP has no congestion control and resends after a fixed timeout. It shows a gain while the rate rises (0.42 to 0.57 of the link in the first 15 s at 3%) and none later (0.66 and 0.63).

## The volunteer's own upload

*Wrong guess:* that the rule for a relay's queue still applied. A volunteer's CUBIC upload kept 13 to 49% of a 5 Mbit/s uplink, against 81% beside a UDP carrier. The overflow there makes the carrier
retransmit, which raises the jitter, and the noise derived from it hid the queue. An ordered path now takes its reverse noise from the median step, as a lossy one does.

| Reverse interval in jitters; least noise | Volunteer's share in the lab | Share of a link with random loss, simulated |
|---|---|---|
| Before | 0.13-0.49 | 0.73 |
| 1; 6 ms | 0.87, 0.87 | 0.50 |
| 3; 6 ms | 0.89, 0.93 | 0.59 |
| 3; 8 ms | 0.60-0.89 | 0.63 |
| **2; 15 ms** | 0.54-0.92, nine runs | 0.72 |
| 3; 15 ms | 0.39-0.94, six runs | 0.76 |
| 2; 25 ms | 0.51, 0.70 | 0.75 |

The chosen row costs the downloads above nothing: 0.89, 0.89 and 0.83 of direct TCP afterwards. The volunteer's share was still bimodal.

Traces of each round trip showed why. The low runs had a second path through the same relay, which joined after the upload had begun. Its base delay included the queue, so its startup overflowed the uplink.
Each overflow stopped the TCP hop for a moment, and the least delay of an interval then showed no queue, for up to 20 s. An ordered path now also tracks the delay that three samples in five have in both directions.
*Wrong guess:* that random loss on the access link delays fewer acknowledgements than that. On the simulated mobile link it does not, and a download fell from 0.72 to 0.25 of the link.
Retransmissions delay the two directions by unrelated times, so a sample now raises the estimate only if they agree within 15 ms.

That exposed the opposite fault: users got as little as 0.2 Mbit/s. BBR spaces packet pairs at 2.9 times the path's own rate, so a reserved 36% of the measured capacity only kept whatever rate the path had. An ordered path reserves 44%.

| Eight seeds each, at 30-55% CPU | Volunteer's share | User's Mbit/s |
|---|---|---|
| Before, two rounds | 0.63-0.90, five of 16 under 0.7 | 0.44-1.55 |
| The quantile | 0.85-0.91 | 0.39-0.62 |
| And the reserve | 0.83-0.86 | 0.59-0.73 |
| Unequal samples ignored | 0.69-0.85 | 0.62-1.31 |
| **Unequal samples lower the estimate by 1 ms** | 0.82-0.87 | 0.53-0.78 |

| Simulated mobile link: mean share, one and three paths | Loss in bursts | Random loss |
|---|---|---|
| No quantile | 0.78, 0.78 | 0.69, 0.74 |
| The quantile of all samples | 0.48, 0.61 | 0.25, 0.46 |
| Unequal samples ignored | 0.78, 0.78 | 0.63, 0.74 |
| **They lower it** | 0.78, 0.78 | 0.69, 0.74 |
| The same within 25 ms | 0.78, 0.78, but one seed 0.25 | 0.65, 0.74 |

## Not built

Passing small datagrams ahead in the relay's queue, which the session would take for loss, and which does not help behind a retransmission; and a second connection for chat, which would.

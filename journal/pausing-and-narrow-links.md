# Pausing and narrow links: regressions against 0.3.2

## The problem

`link-pauses` had fallen from 0.96-0.99 of direct TCP to 0.82-0.91 with pauses of 130 ms, and `narrow-download` from 0.90 to 0.80-0.85. `mobile-churn` had shown stalls of 4.9 and 10.3 s.
`BenchmarkCongestionControl` showed the first two, so its builds were bisected. Simulated shares are payload over IP capacity, at most 0.905.

## A pause passed for another flow

[The share of the link](lossy-and-shared-links.md) is the delivery rate over the packet-pair capacity. A pause falls between the packets of a pair as often as anywhere else, so the mean should include it.
But an acknowledgement has the times of only its last 16 packets, and at 50 Mbit/s it covers 35. The first packet after a pause was never among them. The share read 0.2, the session's own queue counted as foreign, and it overflowed.

A step in the delay of over 50 ms now counts as a pause, and its time as the session's share.

| Simulated, pauses of 130 in 166 ms, one path | Share | Resent | Reports that the relays are the limit |
|---|---|---|---|
| 0.3.2 | 0.88 | 0% | 3% |
| Before | 0.86 | 24% | 60% |
| **Pauses count as the session's** | 0.88 | 0% | 3% |

The shares beside BBR and CUBIC did not change, except for one case beside CUBIC (0.52 to 0.56).

**Wrong guess: that was all.** One lab run gave 0.98, but three on busier cores gave 0.86-0.93, against 0.91-0.96 for 0.3.2. A trace showed the rest, which is also why 0.3.2 varied.
After any overflow a path is lossy, and the noise of its reverse queue is then the median step, which a pause does not raise. A radio that pauses in both directions so looked like a queue at every relay.
That rule is for a volunteer's overflow, and no longer applies while the link pauses for over half of the time.

| | Five such clients in the lab, Mbit/s (direct TCP: 9.8) | Simulated with 2% loss, three paths |
|---|---|---|
| 0.3.2 | 8.2-9.5 | |
| The first change | 8.5-9.3 | 0.21 |
| **Both** | 9.35-9.42 | 0.80 |

Those are single runs at 48-50% CPU. The simulated volunteers kept the same shares.

## A report made a waiting path late

Since [a receiver reports a stopped path](narrow-spare-stall.md) on another, the sender takes it for late if its oldest packet is over a round trip old. At 128 kbit/s a path is silent whenever
the packets of the others pass. The report now gets the same margin for their serialization as the sender's own timer.

| Simulated, 128 kbit/s: share; bytes per payload byte | Two paths | Four paths | Two, behind a policer |
|---|---|---|---|
| 0.3.2 | 0.86; 1.26 | 0.83; 1.51 | 0.85; 1.58 |
| Before | 0.85; 1.29 | 0.76; 1.60 | 0.84; 1.65 |
| **With the margin** | 0.86; 1.26 | 0.83; 1.51 | 0.85; 1.58 |

Behind that policer with four paths, three runs closed 3 paths again; 0.3.2 closed 6, and the build before none.

The rest of the difference in the lab is [the trial without UDP](carrier-choice.md#what-a-trial-costs-and-what-it-gets-wrong), which moves the download to the standby for 4 s. With the standby off the unchanged build had 0.876 instead of 0.862.
The trial stays, since it is the only way to find throttled UDP. Skipping it when the standby's round trip shows the same queue would help a shaped link but not a policed one, and was not built.
`narrow-upload` was measured last, and [was still worse than in 0.3.2](bugs/narrow-links-slower-than-before.md).

## A trial took a volunteer's uplink

In two of three runs of `volunteer-upload-25ms` the volunteer kept 25%. The download had yielded to under 500 kbit/s, so a trial moved it to the same relay over TCP, [which did not yield at that queue](bugs/tcp-path-ignores-a-short-queue.md).
No trial starts now while the relays are shown to be the limit. Four runs then had no offer for TCP.
The risk is a censor's policer that passes for a relay's loss. In three seeds of `tcp/udp-throttled`, 16 of 18 downloads finished without the rule and 17 with it.

## `mobile-churn`

No regression was found. At 0.4 of its size the longest stall was 1.45 s, and 1.35 s with 0.3.2. A run with 20 downloads had 2.35 s in 97 samples.
Its control had samples of 4.6-5.0 s, all while the cores were saturated and a bridge limited its sessions for overload. The earlier stalls may have had that cause; their logs were not kept.

# Choosing between UDP, TCP and the standby

## Problem
A client without UDP lived on the standby, at the operator's cost, although [relays now accept TCP](../docs/protocol/carrier.md#over-tcp). One whose UDP was policed to
256 kbit/s never noticed: 2 MB took 71 s in 0.3.2, against 0.6 s over plain TCP. TCP slots are scarce, so a client must not take one for an ordinary fault.

Figures are single lab runs on three to five cores of a shared host at 37-57% CPU, unless noted. The scenarios are in `lab/scenarios/bench/tcp`.

## When to ask for TCP
| Option | Result |
|---|---|
| Always ask for both | Not built. Every resume would take a scarce slot and disclose an open relay |
| After one attempt without data | Not built. That is the usual result of a site loss |
| When STUN is silent | Not built. An outage of the link looks the same, and would spend resume tickets twice as fast |
| **When a broker answers and STUN does not, or after two attempts without data** | Kept. In the simulation a lost relay, a silent bridge, an outage and one failed replacement take no TCP slot |

The return needed no rule of its own. A TCP match counts as one to replace, as an open relay does behind random ports.

- **Wrong:** that an attempt over TCP is overdue as early as one over UDP. The relay sends nothing for two round trips, so each move took a second TCP slot: 43 matches for 18 users, and 28 after the fix.
- **Wrong:** that an open carrier without a path is evidence against UDP. Behind a slow bridge the client then asked for TCP.
- With only DTLS blocked, the attempts beside a TCP relay took 196-270 matches an hour in the simulation. One at a time, backing off to 15 min, they take at most 25.
- After a block, some clients were refused the spare that would return them to UDP. The likely cause is that their failures during the block counted against their NAT class. They are now forgotten when STUN answers again.

A client without UDP now sends more offers where no relay accepts TCP: 8 in its first 35 s beside the 2 for UDP, and then one every 4 to 8 s. The tests of that case
had limited all offers, to 2 and to 8. They now apply these limits to the offers for UDP, and allow 16 and 10 for TCP.

## Throttling
A slow transfer does not show whether the link, the relay or a censor limits it, so the client makes a trial. A TCP relay has since been [measured beside UDP](bugs/narrow-links-slower-than-before.md) after all.

| Option | Result |
|---|---|
| Tell a policer from a narrow link by the round trip | Not built. At 256 kbit/s a short queue is 40-80 ms, which mobile jitter hides, and a censor may shape too |
| Measure a TCP path beside the UDP ones | Not built. The standby cannot be measured so, and [a throttled path holds the others back](policy-ablation.md#trials) |
| Close the UDP matches, and compare before and after | A narrow link lost its relays at each trial, which `TestBulkTransferKeepsASpareBesideTheStandby` showed |
| **Close only their paths, for 8 s** | Kept. A bridge keeps an unused carrier for 10 s, so a failed trial costs no rendezvous |

The threshold of 500 kbit/s is a quarter of what a front gives a session. A higher one would put ordinary mobile links on trial.

| `udp-throttled`: 4 MB policed from the start; the stall when policing begins in mid-use | TCP relay | Standby |
|---|---|---|
| The trial waits until that of fresh UDP relays has ended | 20-27 s; 22 s | Not in 45 s; over 40 s |
| It waits for six round trips of a fresh relay | 20-26 s; 18 s | 34-38 s; 29 s |
| It asks for TCP at once, and the session has a rate bound for each kind of carrier | 20-21 s; 15 s | 34-41 s; 12 s |

In the first row the standby never won, because the client judged the demand by a timer that a missing relay resets, and went back every 3 s.
The session's rate also stayed at the policer's for 4 s after the move. It now has a bound for each kind of carrier.

## Three of four fronts blocked at the same time
In `udp-cut` the standby and signaling lose their front with the relay. The next front was dialed each second, after a redial of the first.

| Version | Stall p50; p99 of 18 users |
|---|---|
| One front each second | 5.3; 7.0 s. 5.7; 20 s, when one TLS handshake timed out |
| Three more at once if a SYN is unanswered after 1.5 round trips | 4.5; 5.2 s |
| The same, and the standby reopens without a delay. Three seeds, 60 users, 16-17% of 32 quiet cores | 4.0-4.2; **5.3, 6.4 and 7.2 s** |
| The fronts blocked 13 s earlier, two seeds at 39-43% CPU | 0.7; 0.95 and 0.99 s |
| The standby off: the first row's version; the third row's, at 78% CPU | 10.2; 12.8 s. 8.0; 10.7 s |

In one trace with a round trip of 0.4 s, the client took 3.1 s from its offer to an answer through the open front: four round trips for a PING,
1.5 for the SYN, and three for TLS and the offer. The standby's own timeout ended 0.3 s later, and its attach and first data took 1.4 s. A shorter wait for the PING would cost slow fronts handshakes, and was not tried.

A busy front's kernel still answers a SYN, so this adds no handshake under overload. Dialing all fronts whenever the standby is late would be a second faster,
and was not built: after a site loss every front is late, and each client would add three handshakes. If a censor blocks by server name, the SYN is answered and the old stagger applies.

### The kernel's acknowledgements
The least is about 2.9 s at that round trip: 0.7 s to notice, two round trips to judge the front, two for TCP and TLS, and 1.5 to attach and deliver.
The largest waste was the 5.5 round trips of PING and SYN. Both only asked whether the front's kernel answers, which `TCP_INFO` shows for the request itself.

| Step, 18 users on three cores at 47-50% CPU | Stall p50 | p99 |
|---|---|---|
| An offer without any acknowledgement for two round trips dials four fronts, and the standby follows to the one that answers | 2.7, 2.8 s | 5.7, 6.6 s |
| **The front is also checked while the offer waits for STUN** | 2.2 s | 3.3 s |
| The same, with all 60 users: seeds 1 and 3, and seed 2 of `udp-cut-long` (54-56%) | 2.2, 2.9, 2.8 s | 7.1, 9.7, 4.2 s |
| **A standby checks an idle connection before it moves there**: seeds 1 to 3 (48-55%) | 2.7, 2.7, 2.8 s | 5.2, 4.3, 5.8 s |

The p99 is the slowest of 18, and still misses 5 s on two seeds. The user with 7.1 s got its standby 5 s after it had left the first front. That fits an old connection to another blocked front, but the log does not name fronts.
The slowest now send their first offer about 3 s after the cut, probably because of the wait after a fade. That wait keeps a fading link from dialing four fronts, and a shorter one was not tried.

**Wrong guess:** that the tail of the first row was the policy's wait after a fade. Its offers left exactly 2.0 s after the path was suspect, which is STUN's timeout:
a chat prepares no offer. Other systems than Linux and Android keep the old timing, as do clients behind a proxy.

### What a trial costs, and what it gets wrong
| Problem | Cause | Change | Result |
|---|---|---|---|
| `narrow-download-policer` got 74-80% of direct TCP, against 90% without trials | Two trials in 72 s. Each cost about 6 s, because the standby stalls behind that policer and the client went back and forth | A trial ends when its carrier fails, or 4 s after it left UDP. The next waits up to 5 min, unless the link has been faster | 80, 84% at 56% CPU; 83, 85, 86% at 40%; 85, 87% at 30% |
| The standby carried 2.9% of the bytes in a run of `steady` with 65 users | One paced flow caught up on the standby after a burst of loss, which doubled its rate. It stayed for 50 s, and had four fifths of those bytes | The first success lasts only while there is a backlog | The other 64 users had 0.6%. A full run at 52% CPU then made no trial, and had 1.2%, much of it within the same 7 s |
| After the first change, a user of pages stayed on throttled UDP: 35 s a page | The page ended during the trial, which counted as failed | Such a trial is repeated after seconds | 4.1 s a page |
| Throttling to 1 Mbit/s went unnoticed | The threshold of 500 kbit/s | A fall to a quarter that fresh relays do not end starts a trial too | Two users moved after stalls of 17 and 25 s |
| A trial asked for TCP with the rank of a resume, twice a second | Suspended relays counted as none | No request while the trial measures | One request for each trial |

### The stall when throttling begins
It is still 14-15 s. The formula adds a third to a gap of 9 to 11 s: 2 s until the rate's meter shows a collapse, 2.5 s of waiting, 1.4 to 2.2 s for the TCP relay, and 2.5 to 4 s of ramp-up on it.

| Wait before the trial | Stall p50; longest | TCP matches that four users take in a fade of 4 s | Their rate |
|---|---|---|---|
| 3 s from below 500 kbit/s | 14.5; 17.2 s (56% CPU) | | |
| **3 s from the start of the collapse** | 13.9; 15.1 s (40%) | 2, and none moves | 2.9 Mbit/s |
| 1 s from it | 10.9; 12.1 s (42%), and one download did not finish | 12, and three move | 2.7 Mbit/s |

Each is one run. A fade is far more common than the start of a censor's limit, and TCP slots are scarce, so the wait stays.

## A fast transfer's replacement
In `standby/bulk` the longest stalls (9.3, 9.3 and 8.9 s) had gaps of only 1 s. The replacement was narrow or shared, and gave under a quarter of the old rate.
The trial for a slow match began 8 round trips after it attached, and took a rendezvous more.


Such a transfer now asks for two relays at once, and a trial keeps the faster. Both builds ran alternately for 68 s on 32 quiet cores, at 13-17% CPU, with 41-63 samples a run.

| Replacements | Stall p50 | p99, seeds 1 to 3 | Control p99 | Slots per session |
|---|---|---|---|---|
| One | 1.26-1.33 s | 9.2, 3.8, 11.2 s | 1.7-5.4 s | 0.93-0.99 |
| **Two, above 2 Mbit/s** | 1.20-1.37 s | 4.3, 4.4, 4.6 s | 1.1-1.6 s | 0.99-1.02 |

The target of 4 s is still missed. What remains is the ramp-up on the standby and again on the new relay.
**Wrong** at first: the rule reset the transfer's target at every silence, so a fade cost it its third and fourth matches.

## Other figures of the same build
| Benchmark | Result | Target |
|---|---|---|
| `bridge-freeze`, slowest first byte, three seeds at 15-16% CPU | **2.03-2.11 s** | 1.8 s |
| Launch p50 in the twelve quiet runs | **1.69-1.94 s** | 1.8 s |
| `steady` with default matches and 2.5 times the churn, one run at 62% CPU: stall p99 of 66; control; standby's share | 1.18 s; 1.22 s; 1.5% | 1.2 times the control; 1% |
| An idle chat: default; metered. Sparse traffic beside a standby no longer prepares an offer | **0.47; 0.38 MB/h** | 0.25; 0.15 |

The earlier 7 s and 3-4.5% of `steady` did not recur, and were probably those runs' load. A launch is five round trips, none of which the policy waits for.

## Size of the policy
This design took the policy from 316 `&&` and `||` to 360. [fault-location.md](fault-location.md#a-second-pass) has the reduction that followed.

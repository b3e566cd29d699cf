# Locating a fault once

## Problem
Ten predicates of the client's policy each inferred whether the access link, the relay, the ingress or the owner had failed, and they called each other.
The package had 328 `&&` and `||` in 2,179 lines, and the standby had to pass through it. Its simulation lost no packet, so it could not
protect the rules that exist for lossy links ([policy-ablation.md](policy-ablation.md)).

Three bugs had one cause, the release of a silent match on a timer: a spare was closed while no broker could replace it, carriers were closed
during an outage while the fronts were blocked, and an outage during the owner's pause cost the last slot.

## Design
The simulation first got packet loss and fades. `Decide` now stores one `faultLocation` in each match, and a table gives its timeout and
whether its slot is worth keeping (`fault.go`). The decisions about an owner are in `owner.go`.

A match that has worked is released only when another works and a broker has answered. Earlier attempts at a longer timeout had failed
because a client with a dead flow then waited for its own slot. But a release never reaches the relay over a dead flow, so it had freed nothing.
The relay evicts a silent carrier when it needs the slot.

| Package `policy`, without tests | `&&` and `\|\|` | `if` and `case` | Lines |
|---|---|---|---|
| 5081176 | 328 | 192 | 2,179 |
| With the classification | 291 | | |
| With the standby, the check of its front, and slow owners | 328 | | |
| With one function for a request's backoff, and one flag less | 315 | 248 | 2,707 |

So the operators are fewer, but the package has more branches than before. Two contexts still override the table: an announced overload, and
waiting streams whose relays have never delivered.

Totals of 300 random fault schedules of 3 minutes, with up to four matches and no standby:

| Link | Version | Matches | Offers | Broken streams | Time without a path | Slots |
|---|---|---|---|---|---|---|
| No loss | 5081176's policy | 6,364 | 11,731 | 89 | 28.4% | 1.54 |
| | Classification | 6,266 | 12,037 | 97 | 28.6% | 1.53 |
| | Final | 6,210 | 11,823 | 101 | 28.2% | 1.53 |
| Mobile | 5081176's policy | 6,655 | 11,078 | 98 | 26.4% | 1.59 |
| | Classification | 6,498 | 11,183 | 92 | 26.1% | 1.59 |
| | Final | 6,685 | 11,382 | 78 | 25.5% | 1.60 |

The faults include bridges that stay silent for minutes, so streams break in every version, several at a time. With one match the broken
streams were 77 and 107 before, and 90 and 115 after. The draws diverge between versions, and intermediate ones ranged from 77 to 123.

## A second pass
With the choice of carrier and the fix for very slow owners, the package had 366 operators and 281 lines with `if` or `case`.

| Change | Operators saved |
|---|---|
| An idle client has a null session, and the fallback session is derived once. An owner's three flags are one enumeration with a table of rules | 18 in `session.go` |
| The relays' evidence against an owner is one classification | 8 in `owner.go` |
| Events reach their match, session or path through one lookup each. One rule, a change of owner, replaces three that asked for a direct route | 9 in `events.go` |
| Surplus matches are cut from one ordered list | 10 in `request.go` |
| The session and the relay of a redial are chosen together | 7 in `redial.go` |
| The result of a check of the brokers is a value, which may be zero | 6 in `broker_link.go` |
| A trial has a kind and a result | 7 in `trial.go` |
| The choice of carrier is one enumeration with a table | 2, and 4 branches |
| The rule of a fault names the function that times it out | 3 branches |

The new rules of [carrier-choice.md](carrier-choice.md) were added at the same time, so the totals are **308 operators, against 328 in 5081176, and 284 branches, against 192**.
The second aim is missed. The tests cover 99% of the statements, so no branch is dead. Each special case that the standby makes needless still serves a deployment without it, which must not get worse.

**Wrong guess:** that the redial to a new owner should wait 2 s, until the first requests have passed. It then interrupted a relay that already carried the traffic, and six simulations failed.

### A third pass
The retained path added 10 operators and 2 branches, and the rule below 1 operator. One lookup for the three kinds of item, one for a path, and one function for a session's wait for a relay then removed 4 and 2.
The totals are **315 operators and 284 branches**. A reading of every file found no other logic twice. Moving conditions into tables or helper expressions would lower the count and not the number of cases.

## The spare for a frozen owner
After 5 s without a relay path, a session asked for a spare, in case only relays reach its owner. On many machines, a frozen bridge with 1,668 users was followed by 3,970 offers for spares within 20 s,
while the other bridges were overloaded. Not all were these. The client now asks for none while a front finds the owner silent too. The redial after 4 s and the resume attempts after 10 s remain.

| `bridge-freeze` at half size, seeds 1 to 3, alternating, host at 41-57% CPU | Matches | Slowest first byte |
|---|---|---|
| Before this and the retained path | 72, 74, 81 | 1.92, 1.69, 1.99 s |
| After | 60, 58, 59 | 1.83, 1.73, 1.67 s |

The difference in time is within the noise. In the traces the successor starts 0.1 s after the dial, and then takes three round trips, with no wait in the policy.

## The tail of `third-lost` without the standby
An earlier series had a median 0.05 to 0.12 s above 5081176's on three seeds. A second one, alternating on a quiet host, did not repeat that.

| Seeds 1 to 3, about 325 samples each | p50 | p90 | p99 |
|---|---|---|---|
| 5081176 | 0.65, 0.66, 0.74 s | 3.56, 3.67, 3.87 s | 5.7, 5.3, 6.5 s |
| 0.4.0 | 0.71, 0.86, 0.59 s | 3.39, 4.06, 3.50 s | 7.8, 5.3, 6.7 s |

One further seed gave a p50 of 0.82 against 0.73 s, and a p99 of 5.45 against 5.71 s. The p99 is set by two users, since each who loses both relays gives two samples. In traces of the three worst users of two smaller runs, the request left within a second of the loss.
The answer then took 1 to 2 s and the relay's handshake 0.9 to 2.4 s, at a round trip of 0.4 s with packet loss.

**Wrong guess:** that the owner is slow to use a new path, since one user's data came 2.7 s after it. In 85 further losses of both relays, data followed the client's CONFIRM after 0.37 s at the median and 1.0 s at most.

## What the tunnel's first tests found
- After an outage of 57 s, the first carrier to recover made the others count as lost by the owner, since their paths had ended too. They were closed
  after 0.4 s. The timeout now grows with the outage, up to 6 s.
- A relay acknowledges a probe just before the path is answered. That one moment made a whole outage count as a slow bridge, which lengthens
  timeouts for 30 s. The bridge's silence is now timed from the relay's first acknowledgement.

## The wait after a long outage
One client's opens once waited 16.5 s after its link had returned. **The cause is not established.** The slow-bridge error above fits, and so does the
backoff of up to 15 s after an attempt that had itself taken 20 s to time out. The backoff now counts from the start of the attempt.
Ten clients with outages of 125 to 153 s reconnected within 5.2 s before that change and 6.5 s after it, so that run did not reproduce the wait.
With both changes, the fault schedule that had shown it passed once, with 2,853 opens and no standby.

## A slow owner
One of two bridges gets a delay of 2 s each way (`impaired-bridge-slow`). The figure is the slowest first byte from 5 s after the fault, at 25-65% CPU.

| Rule for returning to the older session | Standby on | Off |
|---|---|---|
| As soon as it has a path | 18.5 s | 8.8 s |
| Unless its smoothed round trip is three times the successor's | 17.0 s | 10.6 s |
| The same, 10 s after its recovery | 0.70 s | 0.63 s |

**Wrong guess:** that a path's round trip is current once it is responsive. It keeps the old value for its first replies. The code waits 3 s, which gave 0.5-0.6 s on three seeds.
With both bridges slow, eight clients created 8 sessions without the standby. With it the bridges answered 14 more handshakes, which no client completed.

# Matching policy

The reserve and the treatment of spares have since changed: [slot-policy.md](slot-policy.md).

Figures are from `go test -v ./internal/broker`, which runs three real nodes on a virtual clock with 300 clients, unless the
lab is named.

## The reserve

**Problem.** A site loss needs about an eighth of all slots. A flat eighth would cap the clients served at 87.5% of the
maximum matching, and take 4 of the demo's 32 slots.

The reserve has two parts. The standing part is the slots in use on the largest site, between 1/32 and 1/8 of the class, less
128, so it is zero below 1,024 slots. The other part is one slot for each refused resume, until its hint runs out. That alone
protects a small pool. The same count keeps open slots for refused symmetric clients.

| Relays (5% open) | Maximum matching | Served | A random free slot that works |
|---|---|---|---|
| 250 | 294 | 294 | 288 |
| 80 | 262 | 262 | 260 |
| 60 | 240 | 237 to 240 | 229 |

The last column is generous, since it never wastes a match on a pair that fails. Its first version took slots in one fixed
order and equalled the maximum everywhere, because symmetric clients then drained the open slots early.

## Wrong classes

With 10% of hosts mislabelled, 97.7 to 98.1% of matches carry data, against 76.6% for random pairs. With 5% colliding routers
and 5% relays that never connect as well, it is 95.0 to 95.5% against 68.8%.

A client's history travels in its offers, and it can only ask for safer relays, so it needs no verification. A relay's record is
at the brokers and counts distinct client prefixes, because one client can also make a relay report failures.

| Tried | Result |
|---|---|
| Last resort and cool-down after two failures, not three | The worse of two seeds rose from 93.7 to 95.6% with broken relays, but a relay with only a wrong class was idled. Kept as last resort only, for relays that never connected. |
| Dropping a failing relay | Rejected: a bridge outage fails every relay, and would empty the pool. |
| Excluding a class after a client's failures | Rejected: with 70% of relays blocked, a third of clients fail three times in a row. A class is tried with a probability of at least 1/8. |
| Ranking proven classes above claimed ones | Rejected: the lab injects wrong classes as unproven overrides, so this would only have identified the test's faults. |

The simulation missed a lag that the lab showed: 85.6% there. A real client asks again after 2.5 s and reports a failure after
8 s, so one mislabelled client burned 4 to 6 matches. Counting an overdue match as failed, and giving a relay that has never
connected one client at a time, gave 92.2%; reporting overdue matches to the broker gave 94.3%. In that scenario a client has about three matches, and 5 clients and 4 relays had
an optimistic label. One failure per client and two per relay is already 4% of its 300 matches. Lowering a relay's class after one
failure would bring that floor to 3%, and was rejected: one client could then strip the pool of open relays.

A ten-minute run was expected to amortize that, and gave 93.8%. Relays' failures expired after five minutes, so each false open
relay failed two to four more clients. Failures with symmetric clients are now kept, and such a relay is demoted to unknown, which
symmetric clients still try if an outage has left no open relay. Nine minutes then gave 95.5%.

### Measuring again after a failure

A new run of seed 1 gave 92.8%: 20 failures in 278 matches. Three clients that were wrongly open had 9, four such relays most of the
rest, and two pairs had colliding routers. One client got three symmetric relays in a row, because classes with equal penalties
kept their order of value.

| Change | Seed 1 | Other seeds |
|---|---|---|
| A host measures again when a match is overdue; an unknown client takes its first peer as a second STUN server; equal penalties sort by restrictiveness | 96.7% | |
| Also, an unknown client takes any open slot that no symmetric client waits for, since it needs only one | 95.2%, 94.9% | 2: 97.7%, 97.2%. 3: 97.1%, 97.3%. 4: 95.5%. 5: 97.3% |

The changes in the first row were not measured apart. The second row showed no gain: open slots had run out when those clients
came. Its lower figure has two colliding pairs where the first had none, and 10 to 15% fewer matches. Runs of one seed differ by two
or three failures, which is one point. Over the last five runs, 96.5% of 1,336 matches carried data.

A relay is lowered by the prober's new proof, never by the client's report, so one client can cause one measurement in 30 minutes
and no demotion.

Nearly every optimistic host now fails exactly once, and that is the floor: 3.1% with seed 1. Ways below it:

| Option | Verdict |
|---|---|
| Measure a configured class before its first use | Rejected: it only undoes the scenario's fault, and measured classes gain nothing |
| Doubt an open class if the candidates show a changed port | Rejected: it would catch about half, but only because the lab's open routers all preserve ports. One socket's candidates cannot show filtering |
| Give open clients port-restricted relays while those are plentiful | Not built. It would postpone two to four failures a run, and use slots that a site loss needs while symmetric relays idle |
| Withhold a relay's slots during its retest | Not built. A second client reached a relay in those 3.5 s twice in five runs |

## Prefix shares

Drawing prefixes, not relays, gave 1,000 relays in 1 of 50 prefixes 27 of 1,000 matches. Two things defeated it:

- The flood claimed a class that nobody else had, and got all 1,000. The mean was taken over matched prefixes, of which it was
  the only one. With the mean over all held prefixes, and its held polls ranked again, it gets about 74.
- Best of three draws gave it 52, since it always had an idle relay. A prefix above the mean now scores zero: 24.

## Disclosure

A refusal after N relays cannot tell a censor from a CGNAT with thousands of users, and sessions are free, so a limit per
ticket alone does nothing. Past its budget a prefix is confined to a keyed sixteenth of the relay prefixes instead. That needs no
record of what was disclosed, is the same on every node, and keeps serving the CGNAT. 1,500 offers from one address found
484 to 537 of 4,200 relays; unconfined draws would find about 1,260.

## Spreading load

**Problem.** `site-loss` had a p99 of 5 to 12 s, and the explanation was capacity. The generator now counts it: with 2,522 open
relays lost, symmetric sessions exceeded the open slots by 614, which is 2% of the returning clients. No port-restricted client
held an open slot, and the others' p99 was 0.87 s; the earlier 2.8 s had been the generator's own queueing.

But the shortage was partly the broker's doing. A proven relay outscored an idle one, and a resume preferred the newest poll, which
is the relay that was just matched. Both pack sessions onto few relays.

| Policy | Sessions on the 8,000 most loaded | Open relays among them | Open slots short | p99 |
|---|---|---|---|---|
| By record | 29,600 | 2,440 to 2,560 | 47, 614 | 9.0 s; 2.1, 2.6, 11.4, 11.8 s with a kill |
| A relay's last slot comes last | 24,200 | 2,240 | 257 | 5.0 s |
| And least loaded first in a class over half full | 24,200 | 2,020 to 2,100 | 0 | 0.56 s; 0.46, 0.47, 1.7 s with a kill |

The scenario still returns 30,000 clients, by making others abandon their slots. The share of matches that carry data did not fall
(98.3% and 95.8% in the simulation). The margin is about 700 open slots, and it depends on the scenario's way of choosing victims:
open relays must average 2.4 sessions against 1.2 for the others. Least loaded first in every class would put no other relay at 3,
and lose all of the 40% or more of open relays that are; it was not tried, since it also ignores the record where there is a choice.

Not built: purging the polls of a site that has gone silent. The scenario's victims are spread over all sites, and a resume already
avoids the site that it lost. A dead poll costs one 300 ms hedge, for about 4% of the resumes.

## 300 clients and 250 relays, before the datagram transport

`scale`, one run of 120 s: mixed routers and traffic, random links (half of the clients with 0.2% or 1% loss), and a
relay half-life of five minutes. Commit `92263e3`, host CPU 62%.

| Figure | Result |
|---|---|
| Stall p50; p99, s (74 samples) | 0.25; **4.6**, and **3.3** with a spare held. The cause is not known |
| Slots per session | 1.97 |
| Bytes sent by relays per payload byte | 1.42 |
| Audio underruns, 60 listeners | **1** |

An earlier run served every client in every NAT class, with no violation and none of its 6,709 streams broken.

The scenario needs about 17 free cores. Two runs on a host at 90-93% CPU broke P6, with offers unanswered for over 10 s.

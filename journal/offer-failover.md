# An answered offer survives by construction

**Problem.** The design in [offer-homes.md](offer-homes.md) kept P7 by a dozen timed rules: announcements, waivers, verdicts, post
counts, withdrawals and a failover period. At full size it still lost 5 answered offers after a kill. With fronts that duplicate
requests it lost up to 22 of 5,497, and a repeat that was shed before the announcement arrived was lost every time. The common cause:
any node could end an offer by refusing it, while no node could know that another had not given it to a relay.

## Options

| Option | Verdict |
|---|---|
| The client confirms before a relay gets the offer | Rejected: one more trip through the front for every match |
| A majority records each assignment and each refusal | Rejected: shedding would need a round trip between nodes, and one node alone could not serve |
| Refusals never end an offer; the client returns with it at its hint | Rejected: a relay holds a slot for 11 s, and hints reach 60 s in a surge |
| The client checks once after every refusal | Rejected: it doubles the fronts' load exactly when they are overloaded |
| A static coordinator for each offer, with no takeover | Rejected: with one node down, a third of all offers pay a round trip and a slow refusal for good |
| **Leased votes for a coordinator, and the client decides** | Chosen |

The first five were reasoned about, not built.

A refusal carries one number: for how long the node has been the only one that could assign the offer. The client compares it with the
offer's age on its own clock. If it is longer, no relay has the offer, whatever was delayed or duplicated. If not, the client queries
for an answer, which every node stores. The only timing assumption is that clocks run at about the same rate for 750 ms.

Three details were needed for that to hold:

- Requests are routed before they are opened or shed, by a tag in the clear. Otherwise one copy is shed while another is assigned.
  The cost is that the whole sealed request crosses the link, and that a shed request pays the forward too.
- Admission remembers its first decision on each tag. A table that a flood rotates early caps the number that a refusal may state.
- A node without a majority assigns only after the client has said that it will not trust refusals. That costs one round trip.

**Cancelling** no longer depends on who chose the winner. A node cancels an answer only when a bridge has confirmed another answer to
the same offer. A loser holds its slot about 2 s longer than before.

**A new coordinator waits 1.5 s.** The lease needs 0.75 s. The rest lets the relay that its predecessor chose post again, so that the
offer takes no second slot. The earlier design avoided that wait for offers that were not marked as retries. Now a third of the offers
in the 1.5 s after a kill, a restart or a drain wait for up to that long.

## Simulation

`failover_test.go` runs the real engine, admission and client exchange on a virtual clock: 2, 3 or 5 nodes, 60 offers, and one to four
overlapping kills (silent or not, and dropping held writes), pauses and cuts, with shedding. Fronts duplicate none, 30% or all of the
requests, 0 to 3 s apart, and a fifth of first replies are lost.

| 100,000 seeds | Offers |
|---|---|
| All | 6,000,000 |
| Matched; of those, by a query | 2,991,051; 54,746 |
| Final refusals; of those, after an assignment | 2,430,842; **0** |
| Delivered answers that were cancelled | **0** |
| Answers made after the client's last request | 136 |
| Answers that stayed behind a partition or a pause until then | 21 |

The last two rows are not by construction. The first version of the test demanded that every answer made 300 ms before the client's last
request be delivered, and failed for 36 offers; 34 more found every node dead or paused, 3 of them with an answer. In all 39 a cut or a
pause lasted to within one repost of the end. The fronts choose nodes at random, so no number of queries is certain to reach the right
side. A final burst of 12 queries would lower the count, and was not built: it takes a refusal past 10 s. The test now counts these
cases, bounds them at 1 in 10,000, and fails on any other.

A later run failed on one seed without a cut or a pause: a node restarted after the relay's last post, and told the client's last two
queries that there was no answer. A node that has run for less than 1.5 s now leaves such queries to the others.

Each rule was removed in turn, on 300 seeds:

| Removed | Violations |
|---|---|
| The comparison with the offer's age | 98 |
| Admission's record of its first decision | 29 |
| The bridge's confirmation before a cancellation | 1,909 |
| The client's consent before a node without a majority assigns | 0; 81 on 5,000 seeds |

The older test of whole nodes (`faults_test.go`) had clients that never came back after a refusal. Slots are now kept for refused
clients, so one seed matched 42 offers where the test asks for 50. Its clients now follow their hints, and half of them are duplicated.

## Where P6 wins

With no majority, every refusal cost the client 7 s and 5 to 17 queries. A front's test with one of two brokers running showed it: the
last node would have had several times the load. After 30 s without a change, such a node's refusal now ends the offer if it answers
the client's first request. An overloaded front's refusal is treated alike. A request that is duplicated across so long a partition can
lose its answer. A crash cannot cause that.

## Overload refusals after a kill

354 offers had been refused as overloaded at 35% CPU. Our reading is that the relays of the dead node poll again together, and that a
queue stood for the 100 ms that counted as congestion. It must now stand for 500 ms, which replaces the failover period. `site-loss-node-kill`
then had no such refusal at 44% CPU. The original cause was not reproduced, so this reading is unconfirmed.

Forwarding sealed requests put their admission into the goroutine that reads a peer's heartbeats. In a surge from a generator that was
20 s behind, nodes lost each other and refused 43,000 offers for want of a quorum. Large batches are now answered by another goroutine.

## Independent check of the changed tests

**The simulation's exemptions.** P7 is about crashes. No client with a timeout can get an answer from behind a partition that outlasts
it, so the first test asked for more than the promise, and counting those cases is right. But the replacement was weaker than it had to
be: its allowance of 1 in 10,000 also covered runs with crashes alone, and "no node replied" had become a count without a bound.
`TestAnsweredOfferSurvivesCrashes` now injects only kills, shedding and duplicates, and allows no loss of an offer that a relay was given
before a crash. "No node replied" fails again, unless a pause or a cut overlaps the offer.

The first two forms of that check each failed on one seed, and were corrected. "No answer is undelivered" failed where a duplicate
came 3 s late, after the only crash. "No offer that was assigned before a crash" failed where the first assignment seems never to have reached
its relay, and the answer came 9 s later. The cause of such late answers is real, and remains: the client counts its 7 s from
sending, and a node counts its 3.5 s of search from the arrival of its copy.

| 8,000 seeds and 480,000 offers each | Violations | Late answers | Behind a partition or a pause |
|---|---|---|---|
| Crashes | 0 | 5, all assigned after the last crash | 0 |
| With pauses and partitions | 0 | 8 | 2 |
| With links that are read late as well | 0 | 11 | 4 |

**The workload of `faults_test.go`.** The test was right and the system was wrong. Every refusal kept a slot for 5 s or more, so ten
clients a second that never returned kept a pool of 48 slots idle, and each refusal caused the next. The original workload is back,
beside the new one. Slots are now kept for the measured share of new sessions that return.

| Matches on the four seeds with 48 slots | Clients return | Refused clients never return |
|---|---|---|
| A slot for every refused client | 334 to 442 | 43, 82, 138, 261 |
| A slot for the share that returns | at least 301 | at least 301 |

Keeping no slot until a client's first return was not built: newcomers would overtake every client once.

**`spare-refused.yaml`.** Slots per session does not imply either of the file's limits, so it was a weaker test. The lab test checks all
three again. The file's own passed in five of five runs, at 65% and 92% host CPU, with a longest stall of 0.28 s.

## Nodes that are short of CPU

Starved nodes lost each other for 100 to 700 ms at a time, whenever an echo was 750 ms old. Each loss restarted the tenures, so refusals
stopped being final, and each refused client added its queries to the load. `broker-starved` with a cgroup quota reproduces it. So does
`TestRefusalsStayFinalWhileHeartbeatsAreLate`, on a virtual clock, where every echo is about 1 s old.

| At 15% of a core for each node | P6 violations | Refusal p50 | Peers lost |
|---|---|---|---|
| Before, two runs | 11,600; 11,462 | 7.8; 7.8 s | 55; 44 |
| Shedding while heartbeats are read late (with the spinlock change below) | 8,162 | 2.6 s | 25 |
| A late peer keeps its votes | 250 | 1.1 s | 8 |
| Both, three runs | 0; 0; 0 | 1.0; 1.0; 0.5 s | not counted |

- **A late peer keeps its votes.** Safety rests on how long a vote is believed, and not on how a voter decides. A successor assigns
  nothing for 1.5 s, so a vote proves a refusal for 1.5 s, while it allows an assignment only for 0.75 s. Believing it three times as long
  fails `TestExclusiveDurationsHoldWithLateHeartbeats`. The cost is that a silent node is noticed up to a round trip later.
- **Shedding** starts when heartbeats have been read 150 ms later than the fastest for 100 ms, and 64 requests have come since.
- In the simulation, refusals that took 7 s fell from 16,733 to 3,054 of 18,000 offers. The rest had to allow any node, since a slot was
  free and no node had a fresh majority, and were then refused. With duplicates and lost replies as well, an earlier form of that
  run had 5 answers after the client's last request, against 0 before: requests are still forwarded over the slow links.
- At 10% of a core violations fell from 36,901 to 18,983, and the median refusal still takes 6.4 s.

| Other option | Verdict |
|---|---|
| Any broker's refusal of a first request is final | Rejected: a front repeats a request when its node crashes, so the client's first request may be a node's second |
| Heartbeats on a link of their own | Rejected: `no_answer` is final only because a heartbeat follows every earlier answer |
| A longer lease | Rejected: every takeover would wait longer |
| No spinning on the mutex while a goroutine sleeps on it | Tried and dropped: 36,421 violations at 10%, against 36,901 |

## 100,000 seeds on the final tests

Each of the three `Survives` tests ran seeds 0 to 99,999: 18 million offers, 357 answers after the client's last request, and 90 kept behind a partition or a pause.
The 8,000 seeds above were too few, because 11 seeds fail.

| Test | Seeds | What the output shows |
|---|---|---|
| Crashes | 12919, 17000, 33372, 35390, 64529, 73577, 74773, 81731, 91606, 92882 | The last kill came within 1.5 s of the client's last request, 7 s or more after its offer. The relay answered after that request, or had not answered |
| Faults with backlogs | 54976 | With a duplicate delayed by 3 s, an answer was cancelled that the client took or might still take. Not diagnosed |

The first kind suggests restarting the client's 7 s when a query meets a crash. That has not been tried.

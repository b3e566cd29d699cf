# Who takes a spare back

**Problem.** Taking a spare's slot back involves the broker, the owner and the client, in about 470 lines. Before brokers were divided
into [cells](cells.md), the question was whether to delete that protocol instead of dividing it.

**The alternative.** The client marks its spare at the relay. Polls advertise marked slots, and a relay evicts one when it gets an
offer of a higher rank. Bridges then report no counts.

**The risk** is the promise that a session never loses its last healthy match. A spare becomes the last one when the other relay vanishes,
and the most evictions happen in just that second. Neither the owner nor the relay knows of the loss at once.

**A model**, which is not product code: 6,000 relays with 4 slots, all in use. A third of them vanish within 1 s, 45% silently. A silent
loss is noticed after 0.4 to 1.2 s, and another after half a round trip. Round trips are log-normal around 250 ms. Each session without a relay
evicts one random spare. The owner stops offering a spare when it notices the loss. A relay stops half a round trip later, when the
client's message arrives. Three seeds:

| Sessions with a spare | Resumes | Evictions | Of a session's last live match: owner | Relay |
|---|---|---|---|---|
| 100% | 1,319 to 1,356 | the same | 40, 40, 45 | 62, 64, 70 |
| 15%, as with the standby | about 6,280 | 1,641 to 1,763 | 260, 219, 212 | 330, 284, 306 |

**Decision: the owner keeps the job.**

- The relay evicts a last live match 1.3 to 1.6 times as often.
- With the standby only heavy transfers hold a spare. Spares then serve about a quarter of the resumes of a mass loss, so little is left to gain.
- Relays and clients of earlier releases neither mark nor evict. The owner's protocol would have to stay beside the new one.
- A move off an open relay, and the release of idle sessions' slots, need the owner's reports in any case.
- Each change of a mark needs a new poll, and polls are most of a front's cost.
- The reason to act was wrong. Cells were expected to need counts for each cell from the bridges. They do not: a node may claim a slot in
  any cell, so it does not matter where the freed slot's relay polls. The reports did not change at all.

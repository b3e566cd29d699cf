# Cells

**Problem.** Every broker repeated every answer, outcome and refusal, so added brokers added work. With 80,000 users and 60,000 relays:

| Brokers | Cores in all | Link messages a second | Waiters on each node |
|---|---|---|---|
| 1 | 0.78 | 0 | 8,100 |
| 3 | 1.22 to 1.51 | 3,400 | 8,100 |
| 6 | 2.06 | | 8,200 |
| 12 | 3.21, 3.38 | 21,800 | 8,000 |

A node received (2.3 × matches + refusals) × (N − 1)/N + 20 × (N − 1) messages a second, which never falls as N grows. Applying one takes 1 to 3 µs, but
a message that causes its own write and wake-up takes about 30 µs. In a surge, 12 brokers exchanged 5.7 times the messages of 3.

## Options

**A. Separate pools that lend their surplus** (a prototype). Each cell planned with its own slots and waiters, and exported what it did not need.
It cost 1.75 to 2.05 cores for 12 brokers, 1.62 times the cost of three. With every open relay in one cell, 2.2 points fewer symmetric clients connected. It had no arrival order
across cells, spares never left their cell, and a reclaimed slot could appear in a cell that could not use it. Losing a whole cell broke P7 three times, and a
client whose address changed could not find its answer.

**B. Route by the offer's tag.** All requests of one offer meet, whatever their address or transport. But a client's next offer goes to another cell,
so the slot that is kept for a waiter is kept in the wrong one. P7 would also need fronts and brokers to agree on which cells are up, and nginx cannot read the tag. Not built.

**C. One pool and one queue, from summaries** (chosen). Events stay in the cells that they concern. All other cells get slot counts and a summary of the waitlist
several times a second. The search is unchanged, except that it prefers its own cell among equally good relays. Reserves, ranks, scarcity and reclaims needed no
division by the number of cells, and [bridges did not change](spare-eviction.md).

## Decisions within C

**Reposts go to every node.** That is the only traffic which still grows with the whole load, about 0.35 messages a match. It makes P7 independent of routing: a query finds its answer
in any cell. They are sent with the next summary, so they cause no write of their own. Asking other cells when a query misses would let one unauthenticated request cause N messages.

The first simulation passed with this rule removed. Its addresses changed at random for every request, so one of nine queries always came back to the right cell. With an address
that changes once, removing the rule loses 34 answers in 200 runs.

**The summary has arrival times at positions 1, 2, 4, 8 and so on.** Two simpler forms were rejected on paper. With only the lengths, a newcomer in a cell with a short queue passes a long
queue elsewhere. With only the oldest and newest arrival, one old straggler makes the head of every queue look far behind, and slots stay idle.

**A heartbeat is early when a group gets its first free slot.** In a small pool a relay's poll moves between nodes with each match, and for 200 ms neither node would be known to have it.

**The match ID holds both cells,** as digits of its sequence number in the base of the highest cell number. Fixed fields of five bits each would leave 341 sequence numbers for each
node even in a deployment with one cell. The price is one wrong delivery after the highest number changes, which the first repost corrects.

**Fronts learn the brokers from a signed table.** A list in each front's file would need a restart of every front for each new cell. An unsigned table would let one seized broker
take all of a front's traffic, even after its revocation. A front holds no key, so it trusts the root key that two configured brokers name.

## Results

With the same load, on 8 of 32 vCPUs. The host's load differs between the rows, and it raises the cost of both sizes.

| | 3 brokers, cores | 12 in four cells | Ratio | CPU load |
|---|---|---|---|---|
| Cells | 1.44, 1.49 | 2.22, 2.27 | 1.53 | 50% |
| The same, while the hypervisor took CPU time | 1.61 | 2.88 | 1.79 | 62% |
| With the next two changes | 0.98, 0.93, 0.93 | 1.43, 1.35, 1.26 | 1.46, 1.45, 1.36 | 20 to 33% |

**Raw system calls.** A mostly idle Go process wakes the runtime's monitor thread at each system call. That thread used 26% of the CPU time of six brokers.
`netutil/rawconn` took them from 1.67 to 1.35 cores, on a host at 61 to 71%.

**Fewer writes.** Outcomes and renewed waiters go with the next heartbeat, and a bridge gets a directive for every second report. Their gain was not measured separately.

**What remains** is mostly per node. Twelve brokers write 1,440 times a second and three write 580 times, and heartbeats and summaries account for the difference.

## Later attempts

Pairs ran side by side on 8 of 32 vCPUs each, at 42% CPU, once each unless two figures are given.

| | 3 brokers, cores | 12 in four cells | Ratio |
|---|---|---|---|
| As above | 0.95 | 1.35 | 1.42 |
| All nodes tick at the same wall-clock times (commit "Tick at the same wall-clock times on every broker", reverted) | 0.91, 0.91 | 1.35, 1.40 | 1.48, 1.54 |
| That, with heartbeats every 100 ms in a cell | 0.95 | 1.33 | 1.39 |
| Unaligned ticks, heartbeats every 125 ms, and the catch-up and reposts below (46% CPU) | 1.02, 1.00 | 1.44, 1.45 | 1.41, 1.45 |

The aligned ticks were meant to let one wake-up handle several heartbeats, and gained nothing. The last row shows no gain at this load either, though it ran in another sandbox than the first.

The difference of two profiles, at a sixth of the load, then showed where the further 0.27 cores went. Peer links were about half, bridges' reports an eighth, and the manifest's catch-up a sixth.
The simulated bridges accept no links, so brokers never reached a majority, and each repeated a handshake with every other. A real deployment does that only in a large outage. A node now dials only the silent peers meanwhile.

**Wrong guess: reposts.** At this load they are 150 a second, and under 1% of the CPU time (calculated). They matter once clients use paced punching, whose answers are reposted for 20 s.
Each repost woke every node of up to three cells. A node that already has the answer now sends it with its next summary. With 8,000 users, 15% of them behind random ports, six brokers went from 0.68 and 0.67 cores to 0.55 and 0.54 (side by side, at 50 to 59% CPU).

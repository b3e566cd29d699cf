# Fronts that are blocked in different ways

**Problem.** With three of four fronts dropped, reset, poisoned or stalled after TLS, a launch took 11 s at p90 and the stall after a cut of UDP 12 s at p99 (`lab/scenarios/bench/fronts`).
Only an unanswered SYN or a silent old connection made a resume dial several fronts. Each other fault cost its own timeout, one front after another:

| Fault | Cost at a round trip of 0.3 s |
|---|---|
| A dropped SYN at the launch, a dropped ClientHello, or a poisoned name | 1 s |
| A stall after TLS, since the handshake had confirmed the front | 4.4 s for an offer, and about as long for the standby |
| A reset of each handshake | 1.7 s, in which the standby dialed that front up to five times |
| A lost DNS query | 5 s |

**Decision.** One signal covers every stage: the front's kernel does not acknowledge. An overloaded front's does, so [slow fronts](slow-fronts.md) get no further handshakes. [The rules](../docs/operations/front.md#a-blocked-front) are in the manual.

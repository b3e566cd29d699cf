# Unreachable relays use up the mappings for port guessing

**Found by** the runs for [the suspension of guessing](guess-suspension-outlasts-session.md). Each had 12 clients behind sequential NATs with 300 or 600 flows/s,
ten reachable relays and six blocked ones. Four reachable relays were killed after 30 s.

**Cause.** A prediction at such a NAT takes 70 to 140 of the 200 mappings that a client may open in 30 s, and the later ones are too narrow.
A failed guess does not count against a relay, so blocked relays keep their free slots and get most of the attempts. A client without a session also pauses for a minute after four failures.

| Build | Clients | Broken streams | Streams not opened |
|---|---|---|---|
| 0.3.1 | 360 | 8 | 4 |
| No suspension while resuming | 120 | 3 | 1 |
| The same, and a refused offer without guesses is reused | 120 | 4 | 1 |
| No suspension and no wait for mappings while resuming (kept) | 240 | 2 | 5 |

An outage of the client's own path to all relays spends the budget too: with outages of 12 to 48 s, 2 of 40 clients lost a stream, both after 48 s (0.3.1: 16; one run each).

**Attempt.** Refused offers take up to half of the budget, but reusing them showed no gain, so that was dropped.
A larger budget would use up the subscriber's quota of mappings. Counting failed guesses against a relay would demote working ones, since guesses also miss by chance.

**Test.** `TestPredictionConnectsAfterThreeUnreachableRelays` is expected to fail. It shows the budget, not the broker's choice.

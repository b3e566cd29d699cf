# A suspension of port guessing outlasted the session

**Found by** an independent tester of [the wider retry](budget-narrows-prediction-retry.md): a client behind a sequential NAT lost its relay and found no other for 60 s, although reachable relays had slots.

**Cause.** Four failed guesses in a row suspended guessing for 60 s, which is as long as a session survives. Blocked relays cause such failures, and those of earlier spares counted too.

**Fix.** Offers that resume a session are exempt from the suspension, and from the wait for mappings that precedes it. The budget of mappings still limits them.

In the lab, eight clients had only blocked relays for 30 s, and then reachable ones. One run each:

| Broken streams | 0.3.1 | Before the fix | After |
|---|---|---|---|
| Quiet NAT | 3 | 3 | 0 |
| 300 flows/s | 5 | 4 | 0 |

**Wrong guess.** The wider retry was suspected, but 0.3.1 breaks streams in the tester's scenario too.

**Cost.** A client whose guesses can never succeed goes on taking relays' slots and guesses while it tries to resume.

**Test.** `TestFailuresDoNotSuspendGuessingInAnOutage`.

**Left.** [The budget can run out](unreachable-relays-exhaust-mappings.md).

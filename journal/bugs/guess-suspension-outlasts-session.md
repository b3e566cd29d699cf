# A suspension of port guessing outlasted the session

**Found by** an independent test of [the wider retry](budget-narrows-prediction-retry.md): a client behind a sequential NAT lost its relay and found no other for 60 s, although reachable relays had slots.

**Cause.** Four failed guesses in a row suspended guessing for 60 s, which is as long as a session survives. Blocked relays cause such failures, and those of earlier spares counted too.

**Fix.** Offers that resume a session are exempt from the suspension, and from the wait for mappings that precedes it. The budget of mappings still limits them.

In the lab, eight clients had only blocked relays for 30 s, and then reachable ones. One run each:

| Broken streams | 0.3.1 | Before the fix | After |
|---|---|---|---|
| Quiet NAT | 3 | 3 | 0 |
| 300 flows/s | 5 | 4 | 0 |

**Wrong guess.** The wider retry was suspected, but 0.3.1 breaks streams in the test's scenario too.

**Cost.** A client whose guesses can never succeed goes on taking relays' slots and guesses while it tries to resume.
With 10 such clients and 24 slots, the 90th percentile of new users' time to the first byte rose from 17-21 s to 26-35 s in four runs; all were served.
The suspension also starts later: after a block of 70 s, 7 of 8 clients reconnected in 39-61 s instead of 17-31 s, and after one of 103 s in 6-27 s instead of 1-56 s (one run each).

**Test.** `TestFailuresDoNotSuspendGuessingInAnOutage`.

**Left.** [The budget can run out](unreachable-relays-exhaust-mappings.md).

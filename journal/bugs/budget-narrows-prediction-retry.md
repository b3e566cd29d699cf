# The budget of mappings narrowed the retry of a port prediction

**Found by** an independent test of [port prediction](missed-port-prediction.md): behind a sequential NAT that is seven hops away and opens 300 flows/s,
2 of 80 clients were unserved after 70 s. With every relay behind a `port-collision` router, most were.

**Cause.** The burst's low TTL does not reach such a NAT, so its mappings open only at the resend. A `port-collision` router then passes only a guess that came earlier,
which needs a stride that overtakes the NAT's counter. In 0.2.0 a failure doubled the stride. Since 0.3.0 the stride was at most a third of the mappings that the budget allowed,
so one client's retries had strides of 22, 3 and 16 after a first of 33. The fourth failure suspended guessing for a minute.

**Fix.** After a failure the stride grows to a quarter of the flow rate, as long as the burst covers 1.5 guesses instead of 3. The last attempt before a suspension
waits until that stride fits or half of the budget is free. The budget, first attempts and quiet NATs are unchanged.

| Release | Clients served in 70 s |
|---|---|
| 0.2.0 | 40 of 40 |
| 0.3.1 | 8 of 40 |
| With the wider stride | 79 of 80 |
| Also with the wait | 80 of 80 |

Each lab run had ten `port-collision` relays, and ten clients behind six `port` routers and a `sym-sequential` one. With `port` relays, 0.3.1 served 40 of 40.

**Wrong guess.** Widening every retry cut the modeled share of clients that connect after one dead relay from 99% to 89%, behind a near NAT with 600 flows/s.
A stride that cannot reach a twelfth of the flow rate now stays narrow.

**Cost.** Other flows more often take the only port that a retry guesses. In that model with 300 flows/s, 990 of 1,000 clients connect before the budget is spent, instead of all.

**Tests.** `TestRetryConnectsThroughADistantBusyNAT`, `TestLastAttemptBeforeASuspensionWaitsForMappings`.

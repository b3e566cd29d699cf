# Too many polls made a broker close its fronts' connections

**Found by** an independent test of the operator's tools.

**Symptom.** With `memory_limit_mib = 64`, 25,000 simulated relays and 1,500 clients, 503,750 polls failed in 40 s and none was refused.
494 offers got neither a match nor a refusal.

**Cause.** Each request is charged 1 KiB to the connections' budget, a quarter of the limit. That filled before the heap reached the 70% at which
polls are refused, and the budget then closed a whole HTTP/2 connection.

**Fix.** A budget that is 75% used counts as a shortage of memory for polls and registrations. The minimum of 128 polls for each MiB still
holds, so waiting offers cannot keep every relay out; a test in `Responder.CanHold` would have lacked that minimum.
The same run then had 13,105 refused polls, no failed poll and no violation. With 8,000 clients it had no failed poll or violation either.

A first version sampled the number of polls every 250 ms. When two of three brokers with 23,000 relays were killed, the third passed its budget between two samples,
and 1,500 to 1,800 polls failed. The number is now read for each request, and none failed in three runs.

**Cost.** While memory is short, each poll takes the broker's mutex once more. A node holds at most about 192 polls for each MiB instead of 256: 393,000 at the default limit.

**Test.** `TestRelaysAreRefusedBeforeTheConnectionBudgetIsFull`.

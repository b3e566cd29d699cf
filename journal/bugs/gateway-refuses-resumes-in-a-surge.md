# A gateway gave resumes no priority

**Found by** an independent tester of matching and signaling.

**Symptom.** With the fronts blocked, 200 newcomers waited at `request_rate = 2`, which stands for 10,000 at the default. The gateway refused 98% of all opens. After a relay loss 2 of 4 chats broke, with 30 suitable slots free.

**Cause.** One limiter served all opens, and an open did not say what it was for.

**Fix.** A client in its resume window marks the ID of its open, which older gateways ignore. The limiters have twice the burst, and its lower half is for marked opens. In the same run no chat broke.

The mark is not proved. A pass would need the brokers' key at the gateway and a new kind of query, and anyone with the link can already use up a gateway's rate.

**Cost.** A resolver sees which requests are resumes one query earlier.

**Test.** `TestResumesPassAGatewayThatNewcomersKeepBusy`.

# Brokers and fronts without CPU refuse late

**Found by** the broker's overload runs.

**Symptom.** With a tenth of a core or less for every broker, a refusal takes up to 19 s, against the 3.5 s of P6. A front whose cores are full also replies late.

**Cause.** A process cannot refuse a request that it has not read. The front leaves a stalled broker only while another is responsive.

**Fix.** None. The front could give up after 3.5 s, but when all brokers look stalled the delay is often its own, and the clients would repeat offers
that the brokers still get. [front-overload.md](../front-overload.md) has what such repeats cost.

**Test.** `TestClientGetsATimelyResultWhileNoBrokerIsScheduled`, expected to fail, pauses a front's only broker. No test shows the front's own case, which needs real CPU load.

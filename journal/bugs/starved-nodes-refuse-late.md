# Brokers and fronts without CPU refuse late

**Found by** the broker's overload runs.

**Symptom.** With a tenth of a core or less for every broker, a refusal takes up to 19 s, against the 3.5 s of P6. A front whose cores are full also replies late.

**Cause.** A process cannot refuse a request that it has not read. The front leaves a stalled broker only while another is responsive.

**Fix.** Once a broker has answered no PING for 2 s, the front fails its clients' requests and writes no further one to it. That timer excludes the front's own scheduling delay.
A plain deadline of 3.5 s was rejected: clients would repeat offers that the brokers still get, and [front-overload.md](../front-overload.md) has what such repeats cost.

**Limit.** A broker that answers PINGs and little else still refuses late, and so does a front whose cores are full. P6 states that.

**Test.** `TestClientGetsATimelyResultWhileNoBrokerIsScheduled` pauses a front's only broker.

# A trial ended while its fresh matches were still gaining speed

**Found by** CI.

**Symptom.** `regression/client-throttled-flows` did not finish its download in 5 of 68 runs. The client stayed on two throttled flows for over 20 s.

**Cause.** The loss on a throttled flow bounds the rate of the whole session, so a fresh match starts at a few kB/s and needs 2 to 4 s to overtake the old ones.
The trial was judged after 1.5 s. It then took the client's own link for the limit, often released the fresh match, and quadrupled the delay before the next trial.
Three such results in a row gave a delay of 22 s.

**Wrong guess.** A recent change in how brokers draw relays. Every request was answered at once.

**Fix.** A trial that has not replaced a slow match yet is measured again while its matches' share of the rate grows, up to the trial's timeout.
The scenario then failed in 0 of 80 runs, and the slowest took 44 of its 58 s. Two failed trials in a row occurred in 1 of 80 runs, and before in 12 of 32.
Twelve to twenty runs shared six cores.

**Cost.** A failed trial holds its slots at least 1.5 s longer. In three runs of `recorded/cellular-trace`, whose fades look like throttling, sessions held 2.13-2.23 slots, and 2.22-2.32 before.

**Test.** `TestThrottledFlowsAreReplacedByMatchesThatRampUpSlowly`.

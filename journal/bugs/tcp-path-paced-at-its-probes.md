# A new path over TCP is paced at the rate of its probes

**Found by** a benchmark of the fronts, `bench/fronts/udp-cut.yaml`, for one of about 330 users.

**Symptom.** A download of 240 kbit/s moved from the standby to a healthy TCP relay, which delivered 8 kB. Then only probes passed for 10.7 s, until the run ended.

**Cause,** as far as it is known. That run has no trace, and was not reproduced. A path over TCP is paced near the rate that it has delivered, and a burst waits for the time of its bytes at that rate.
Beside another path's backlog, its handshake counted as such a rate. In 3% of 1,500 simulated moves the next packet was due in 1.2 to 2.3 s. If the hello is acknowledged on the standby,
only packets of a few bytes are left as samples, and the wait is then 37 to 56 s. Nothing is in flight meanwhile, so the path is never late.

**Fix.** A path takes no such sample before it has delivered four full packets, and its pacing rate is at least four packets a second.

**Test.** `TestOrderedPathThatHasDeliveredOnlyProbesKeepsSending`.

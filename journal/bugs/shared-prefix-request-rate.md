# Other requests of a prefix used up its rate for new offers

**Found by** an independent test of brokers and fronts.

**Symptom.** With resumes and new offers each at 80% of `prefix_request_rate`, a sixth of the new offers were refused.

**Cause.** Resumes were charged to the bucket of new offers before their claim was read. The removal of coordinators ended that, but spares, registrations, withdrawals and directory requests still shared the bucket.

**Fix.** Each priority has its own bucket, and the requests without public-key work have another.

**Test.** `TestOtherRequestsOfAPrefixLeaveItsRateForNewOffers`.

# An offer closes during a partition, and its answer goes unused

**Found by** a long run of the brokers' simulation.

**Symptom.** With cells, pauses and partitions, 3 answers of 660,000 offers went unused, on the seeds 1805, 4548 and 8671. Seed 8671 has since stopped showing it, by a change of the waitlist's summaries. The client sends a new offer, and the relay's slot is lost for 15 s.

**Cause.** A client closes its offer once any broker has said that it has no answer, 9 s after the request. That broker may have been cut off from the relay's node for all that time, while the relay holds its answer for 15 s.
These offers had less than the 2.3 s of connectivity that P7 requires.

**Attempt.** I kept every offer open until the relay's timeout, 18.5 s. Then no answer of 660,000 went unused. But clients sent 45% more requests, 59,867 for 41,360 in 200 runs.
Offers stay open when brokers are slow, and over DNS each query uses a gateway's rate, so that load would come at the worst time. It was not kept.

**Next.** A node that has lost a peer in the last 15 s could say so in its reply to a query, and only that would keep the offer open. The reply has no such field yet.

**Test.** `TestAnswerSurvivesAPartitionThatOutlastsTheQueryWindow` is expected to fail.

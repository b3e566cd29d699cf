# A download at full rate stalled for over a second when it loses a relay

**Found by** a code review, which found that seven limits of the transport's tests had been loosened.

**Symptom.** In simulation, the stall of a download that fills a mobile link has a p90 of 1.22 s, where the test once required 1 s. No byte is lost.

**Cause.** Such a download has no spare rate with which to catch up.

**Fix.** The other six limits are as strict as they were, and seeds 62400, 122402 and 122765 report their break in time. [Early resends](../early-resend.md) lists what did not move this figure. 
The owner now [resends only what the relay has not delivered](../narrow-spare-stall.md#resending-only-what-is-missing), which brings the p90 to 0.96-0.98 s.

**Test.** `TestLossOfARelayWithASpareStallsBriefly` requires 1 s again, with spares that carry half of the link.

# Open: a download at full rate stalls for over a second when it loses a relay

**Found by** a code review, which found that seven limits of the transport's tests had been loosened.

**Symptom.** In simulation, the stall of a download that fills a mobile link has a p90 of 1.22 s, where the test once required 1 s. No byte is lost.

**Cause.** Such a download has no spare rate with which to catch up.

**Fix.** The other six limits are as strict as they were, and seeds 62400, 122402 and 122765 report their break in time. [Early resends](early-resends.md) lists what did not move this figure. The test keeps 1.3 s as a bound.

**Test.** `TestLossOfARelayWithASpareStallsBriefly` is expected to fail at 1 s.

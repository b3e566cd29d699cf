# A new relay lost the offers of its first poll

**Found by** a lead from testing, confirmed with a Chromium relay and 12 clients that competed for its slots.

**Symptom.** In 36 starts of the page, at round trips of 40, 80 and 200 ms, the relay never saw 20 of the 149 offers that the broker gave it. 19 of those went to its first poll.
Such a client waits for the broker's hedge, or 3.5 s for `no_answer`.

**Cause.** The first poll waited 800 ms for the NAT class. Behind a NAT the prober's filtering test alone takes 500 ms, and a measurement took 1 s at a round trip of 80 ms.
So the relay polled as unknown, got the waiting offers at once, and aborted that poll for its new class while the reply was in transit. Native relays share the code.

**Fix.** The first poll waits up to 3 s. The same starts then lost 0 of 144 offers.

**Not chosen.** Keeping the old poll would have the relay matched by the wrong class for up to 20 s. A second poll beside it can reach another broker node, which would offer the same slots again.
So a measurement of over 3 s, or a later change of class, still replaces a poll, and an offer of that one round trip is left to the hedge or the client's retry.

**Cost.** A relay whose measurement is slow, or whose prober is silent, sends its first poll up to 2.2 s later.

**Tests.** `TestFirstPollIsNotReplacedAfterAMeasurementOverALongRoundTrip`, `TestUnresponsiveProberDelaysTheFirstPollByAtMostThreeSeconds`.

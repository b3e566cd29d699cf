# A relay that left an excluded network stayed excluded

**Found by** an independent test of the relays.

**Symptom.** After its host had moved to an allowed network, a relay was refused as `excluded_network` and waited 20 to 40 minutes.

**Cause.** It polls at once after a network change, with the addresses of the previous measurement, which brokers now check. The new
measurement ended the wait only if the class had changed and the relay was not refused.

**Fix.** A measurement interrupts the poll loop if the relay is excluded, or if the address has changed, since the refusal may still be in transit.

**Cost.** An excluded relay sends one request after each measurement.

**Test.** `TestExcludedRelayPollsAgainAfterAMeasurement`.

# A relay with a long round trip stayed `udp_blocked`

**Found by** an independent test of relays.

**Symptom.** After one failed STUN round, a relay with a round trip of 700 ms never left `udp_blocked`.

**Cause.** A failure lowered the gathering timeout to 600 ms, and only a response within it restored the full one.

**Fix.** A measurement always has the full timeout. Its backoff now ends at 105 s in place of 3 minutes, which keeps the documented 2 minutes.

**Cost.** Hosts whose measurements keep failing ask the probes 1.7 times as often.

**Test.** `TestMeasurementFindsALongRoundTripAfterAFailure` and `TestMeasurementUsesTheFullTimeoutAfterAFailure`.

# Relays lost their class after their probe was revoked

**Found by** an independent test of the operator's tools.

**Symptom.** After a publish that removed a probe and changed the broker key, no relay counted as open, so a user behind a symmetric NAT lost connections.

**Cause.** A new broker key makes every relay register again, and brokers refuse the proof of a probe that is not listed. The next measurement was up to 30 minutes away.

**Fix.** A relay measures again within a random 30 s of a directory that lacks the probe of its proof.

**Cost.** The other probes get those measurements within 30 s. That was not measured at full size; a refused one is retried with backoff.

**Test.** `TestRelayRetestsOnceItsProbeIsRemoved`.

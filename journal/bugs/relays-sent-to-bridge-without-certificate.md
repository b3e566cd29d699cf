# Brokers sent relays to a bridge that had no certificate yet

**Found by** an independent test of brokers and fronts.

**Symptom.** A new bridge that was still waiting for its ACME certificate got its share of matches, and those relays could not connect to it.

**Cause.** It failed `/readyz`, but reported to the brokers like any other.

**Fix.** It reports itself as draining until its certificates are usable, so the brokers choose it only if no other is up.

**Test.** `TestNodeWithoutACertificateAsksForNoRelays`.

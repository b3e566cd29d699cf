# A block of relays' addresses is counted at stage `bridge`

**Found by** an independent tester of the operator's tools.

**Symptom.** With only the clients' packets to relays dropped, the broker counted 48 successes at `hole_punching` and 48 failures at `bridge`.

**Cause.** ICE selects a route on the relay's inbound check alone, so the attempt ends with `ErrHandshake`, which is reported as `ResultNoData`.

**Fix.** Open. No fix was tried. The tester proposes reporting `hole_punching` if the relay never responded, which also changes what brokers learn about NAT classes.

**Test.** `TestBlockedRelayAddressFailsAtHolePunching`, expected to fail. It checks the error from which the stage is derived.

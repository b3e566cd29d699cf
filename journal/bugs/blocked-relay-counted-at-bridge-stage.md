# A block of relays' addresses was counted at stage `bridge`

**Found by** an independent test of the operator's tools.

**Symptom.** With only the clients' packets to relays dropped, the broker counted 48 successes at `hole_punching` and 48 failures at `bridge`.

**Cause.** ICE selects a route on the relay's inbound check alone, so the attempt ends with `ErrHandshake`, which is reported as `ResultNoData`.

**Fix.** If the relay has answered no check, the error is also `ErrHolePunching`. The client then counts a failure at `hole_punching` and none at
`bridge`, and says that the relay cannot be reached. The outcome stays `ResultNoData` and the `Failure` keeps its stage, so that matching,
port guessing and retries are unchanged.

**Cost.** None. Older clients still count such a block at `bridge`.

**Test.** `TestBlockedRelayAddressFailsAtHolePunching`, `TestFailedHandshakeIsCountedAtTheStageThatIsBlocked`.

# `0.0.0.0` reached the metrics port

**Found by** an independent tester of the operator's tools.

**Symptom.** With `allow_destinations = ["0.0.0.0/0"]`, and the host of `metrics_listen` in `exit_addresses`, a user downloaded `/metrics` from `0.0.0.0:9100`.

**Cause.** The policy took the unspecified address for loopback. Linux connects it to the socket's source address.

**Fix.** The exit always denies it. Adding the private listeners' ports was not enough, since it would also have bypassed a deny list entry for the source address.

**Test.** `TestUnspecifiedAddressIsDeniedDespiteAnException`.

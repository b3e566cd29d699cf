# `check` passed a front that listed a revoked broker

**Found by** an independent test of the operator's tools.

**Symptom.** While the broker's host was off, `check` exited 0. Switched on, the host saw users' addresses.

**Cause.** The check needed an answer from that broker, and `publish` recorded the front's edit as made.

**Fix.** The step stays in `installed.toml`, and `check` fails, until `publish --edited-on-hosts`. Asking the front for its list would not
cover nginx.

**Cost.** One more command after a broker is removed. The operator's word is not verified while the broker is off.

**Test.** `TestRevokedBrokerIsReportedUntilTheFrontsAreEdited`.

# `init` accepted settings with which a node could not start

**Found by** an independent test of the operator's tools.

**Symptom.** `trusted_fronts = ["0.0.0.0/0"]` under `[settings.broker]`, and an invalid `deny_list` on a new node, passed.

**Cause.** A role's `Validate` ran only for known nodes with published keys.

**Fix.** It runs for every server's generated `config.toml`.

**Test.** `TestSettingsWithWhichANodeCannotStartAreRefused`.

# A publish that revoked a node lost its other settings on some bridges

**Found by** an independent tester of the operator's tools.

**Symptom.** One publish revoked a node and changed `deny_list`. It exited with 0, but 64 of 150 updates (500 entries) and 12 of 150 (50 entries) never took effect. A denied address still connected, and `check` said `ok`.

**Cause.** The bridge only validated the settings when it adopted a manifest, and a goroutine applied them later. The revocation record and the manifest are two changes of the view.
Woken by the first, the goroutine took the second view's channel and the first view's settings, and slept on. `publish` and `check` reported the validation.

**Fix.** The callback of `WatchSettings` applies the rules itself, as the broker's does. The goroutine's part is deleted. A node's reply to `publish` and `check` is now the result of putting the settings in force, so the two cannot differ.

**Rejected.** A wake-up channel of capacity 1 closes this race, but a node would still confirm before it enforces, and an error of the later step would only be logged.

**Cost.** A publish waits while the bridge parses its deny list and closes the denied connections.

**Test.** `TestSettingsBesideARevocationAreInForceWhenTheNodeConfirms`.

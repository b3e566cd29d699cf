# `publish` closed the last open bridge

**Found by** an independent test of the operator's tools.

**Symptom.** One bridge had `accept_sessions = false` from its start. Publishing it for the other locked new users out, and `status` and
`check` exited 0.

**Cause.** The plan read only the manifest, which omits a key that equals the node's `config.toml`.

**Fix.** `accept_sessions = false` is always in the manifest. `status` and `check` fail when no ready bridge takes sessions.

**Test.** `TestBridgeThatIsClosedFromItsStartCountsAsClosed`, `TestStatusAndCheckFailWhenNoBridgeTakesSessions`.

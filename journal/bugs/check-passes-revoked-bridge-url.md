# `check` passed a URL that led to a revoked bridge

**Found by** an independent test of the operator's tools.

**Symptom.** A new bridge had a revoked one's URL, whose name still resolved to the old host. `check` said "accepts carriers", while that host refused every carrier and saw the volunteers' addresses.

**Cause.** The check ended after the WebSocket's upgrade.

**Fix.** It presents a match token and requires the pong that confirms it. A bridge of 0.2.0 sends none, so silence is a warning, and a close is a failure.
A URL that leads to another current bridge still passes, as does a modified server that answers every ping.

**Cost.** Each check counts as one `no_preamble` refusal instead of one `no_token`.

**Test.** `TestBridgeCheckPassesOnlyIfAMatchTokenIsConfirmed`.

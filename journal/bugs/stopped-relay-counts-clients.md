# A stopped relay still counted its client

**Found by** an independent test of [the earlier exit](relay-exit-exceeds-five-seconds.md). If a client stayed for the whole drain, a native relay's last log line was `stopped` with `clients=1`. 0.3.1 logged 0.

**Cause.** `Close` reports the state `stopped` at once, and each match releases its slot a moment later. Only changes of state are logged, so the count was never corrected.

**Fix.** A stopped relay has no clients in its status, since `Close` has ended their matches.

**Cost.** None.

**Test.** `TestStoppedRelayCountsNoClient`.

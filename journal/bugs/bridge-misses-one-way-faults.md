# Open: a bridge that loses incoming packets, or reaches no destination, keeps its new connections

**Found by** an independent tester of the exit, and a review of the known limits.

**Symptom.** One of two bridges lost 15% of its incoming packets. It never reported an impairment, and 1 MB took 20 to 24 s in place of 0.9 s (2 of 2 runs, and 16 short episodes). With outgoing loss its users moved within 4 s.

A bridge whose connections to destinations are all dropped also keeps its sessions, whose opens fail, unless the operator has set [canaries](../../docs/operations/exit.md#canaries).

**Cause.** A bridge counts only its own retransmissions, and cumulative acknowledgements hide a lost incoming packet. There is no canary by default, and users' failures never count, because a user could stage them.

**Not tried.** Have each reference report the loss that it measures towards the bridge. Use the deployment's own public hosts as canaries.

**Test.** `TestBridgeThatLosesIncomingPacketsIsImpaired` and `TestExitWithDefaultSettingsNoticesThatEveryDialIsDropped` are expected to fail.

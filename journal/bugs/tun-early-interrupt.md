# Ctrl-C during the start of --tun left the firewall

**Found by** an independent test of the clients.

**Symptom.** An interrupt in the first 140 ms sometimes left the network blocked.

**Cause.** The terminal signals the whole process group. That killed `nft`, and the client took this for a failure, after which it keeps the block.

**Fix.** `nft` and `resolvectl` run in process groups of their own. 0 of 120 early interrupts then left the firewall.

**Test.** `TestTUNInterruptedDuringItsStartLeavesNoRules`.

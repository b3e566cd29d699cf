# A test of `--tun` probably took its snapshot too early

**Found by** CI.

**Symptom.** `TestTUNBlocksWithEitherLayerAndRestoresBoth` once waited in vain for the host to return to its snapshot after `nft flush ruleset`. It did not print the two states.

**Cause.** Not proved: 384 runs, up to 48 at once, did not repeat it. The snapshot lists local IPv6 routes, which one kernel work queue adds for all namespaces.
During a CI run such a route came over a second after its address, and the test takes its snapshot about that soon.

**Fix.** The test waits until each IPv6 address has its route, and prints both states if they differ.

# One failed poll of the interfaces turned sharing off

**Found by** independent testers of the connectors and of leaks.

**Symptom.** With a limit of 1,024 descriptors, a local program held all of them for 2 s. Every phone's connections were reset, "because the network has changed", in 3 of 3 runs.

**Cause.** The errors of `net.Interfaces` and `Addrs` were ignored, so EMFILE looked like a missing network.

**Fix.** A poll that fails is skipped.

**Cost.** A change of network is noticed only once a descriptor is free.

**Test.** `TestPauseOrFailedPollIsNoChangeOfNetwork`.

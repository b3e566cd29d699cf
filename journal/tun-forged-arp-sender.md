# A missing ARP reply reveals the device's address

**Found by** a developer, while testing the fix of [ARP replies](tun-answers-arp.md).

**Symptom.** A neighbour asks for the host's real address, with `172.29.254.1` as the sender. A host with `--tun` answers 0 of 3 requests, also after a crash. Without `--tun` it answers all.

**Cause.** Linux discards ARP requests from its own addresses, and the device's address is a constant.

**Open.** No fix was tried. `accept_local` would turn off the host's check against forged sources, and would not help under strict reverse-path filtering.
A random address for each host would make a neighbour guess, but changes a documented value, and must survive a crash.

**Test.** `TestTUNAnswersARPWhateverTheSender` is expected to fail.

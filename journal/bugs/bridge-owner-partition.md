# An owner that relays could reach, but the other nodes could not, lost its sessions

**Found by** a fault test with partitions between nodes.

**Symptom.** Every session of a bridge broke while it was cut off from the other bridges and the brokers.

**Cause.** New relays landed on other nodes, which could not forward to the owner.

**Fix.** The client has its relay dial the owner itself; see [relay-redial.md](../relay-redial.md) and [client-redials.md](../client-redials.md).
With a partition of 130 s and 49 relay losses, none of 12 long streams broke, and the longest gap was 6.4 s.

**Test.** `lab/scenarios/regression/client-owner-partition.yaml`.

# Ctrl-C on a pipeline ended a role in the middle of its stop

**Found by** an independent test of the TUN device.

**Symptom.** `pathfrost client --tun | tee log` left the network blocked after 3 of 5 stops.

**Cause.** `tee` exits first, and Go ends a process that writes to a broken standard output or error.

**Fix.** Every role handles SIGPIPE, so the write just fails. Ignoring the signal would have been inherited by the browser and `nft`.

**Test.** `TestTUNOpensTheNetworkAfterItsOutputPipeHasClosed`.

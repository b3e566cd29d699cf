# Stopping a process discarded a direction that had arrived in full

**Found by** an independent test of the core.

**Symptom.** After SIGTERM to the client, or at the end of a bridge's drain, a slow reader got 110 kB of 1 MB and a reset, although every byte and the FIN were acknowledged.

**Cause.** Sockets have a linger time of zero, and were closed at once or by the end of the process.

**Fix.** At shutdown the splice lifts its limit on unsent bytes and goes on for up to 2 s. A complete direction is then closed cleanly, and the kernel delivers it.
An incomplete one is reset.

**Cost.** A client with a lagging reader takes up to 2 s longer to stop. What exceeds the kernel's send buffer cannot outlive the process, and ends in a reset.

**Test.** `TestShutdownLeavesOnlyACompleteDirectionToTheKernel`.

# The mobile package passed the 50 MiB at which iOS ends it

**Found by** a review of the known limits, and shown by an independent tester of the connectors.

**Symptom.** 1,000 blocked downloads took 55 MiB (2 of 2 runs). Connections that were blocked in both directions took 49 MiB at 650, and 61 MiB at 800. iOS would end the tunnel, with every connection.

**Cause.** Each connection has stacks, state and buffers [outside the pool](../mobile-memory.md), and only a session's 1,024 streams bounded their number.

**Fix.** Without `SpoolMiB`, the device resets a SYN beyond 512 TCP connections, pending dials and direct routes included. DNS is exempt. Of 1,000 attempts 512 opened, and took 36 MiB as downloads and 42 MiB in both directions.

**Rejected.** Refusing by measured memory: idle connections are cheap, and can all block after they were admitted. A limit of 800 fits only one direction.

**Cost.** 513 to 800 connections used to fit if they were idle or blocked in one direction. An aborted connection counts until its accepted bytes are delivered,
so five aborts of transfers that were blocked in both directions made no room within 2 s. Direct routes [needed a further fix](mobile-limit-and-direct-routes.md). No phone was measured.

**Test.** `TestConnectionBeyondTheLimitIsResetUntilAnotherEnds`, and `TestMobilePackageFitsTheIOSLimitWithManyBlockedTransfers` in the lab.

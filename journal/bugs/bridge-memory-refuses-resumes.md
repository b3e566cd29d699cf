# A bridge at its memory limit refused the carriers that would free it

**Found by** an independent test of the bridge.

**Symptom.** Five seconds without relays took a 64 MiB bridge from 14% to 128% of its memory. It refused 246 carriers and reset all 1,920
connections. Two clients' blocked uploads did the same to a third client's chat.

**Cause.** Each blocked stream kept a copy buffer that no budget counted. At 100% of memory the node refused carriers and forwarded
channels, although only a path lets a session free memory.

**Fix.** Forwarded channels are always admitted. At the memory limit, carriers are admitted up to 8 for each session. Admitting all was
rejected: only the descriptor limit would then bound their memory.

Copy buffers have a budget of their own, beyond which a stream copies 4 KiB at a time. Charging them to the streams' budget was rejected:
bytes that wait for that budget could then fill it. At first the small reads made a fast flow look like a steady one, which was then
read at 40 kB/s (`TestSteadyFlowCanSpeedUpWithSmallCopyBuffers`).

**Cost.** More system calls while the copy buffers of blocked streams take an eighth of the memory limit.

**Test.** `TestSessionResumesOnNodeAtItsMemoryLimit`, `TestBlockedStreamsStayWithinTheCopyBudget`.

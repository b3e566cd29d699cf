# Many blocked transfers took the mobile package past iOS's memory limit

**Found by** an independent test.

**Symptom.** On Linux the package used 68 MiB with 300 paused downloads, and 50 MiB with 150 blocked uploads. iOS ends a network extension at 50 MiB.

**Cause.** `BufferBytes` bounds only what connections buffer beyond their initial window. Each blocked transfer takes about 175 KiB outside it:
up to 72 KiB in the session, a copy buffer, goroutine stacks, and in the user-space stack 32 KiB for a download or 128 KiB for an upload. A session has up to 1,024 streams.

**Failed attempts.** The table has the number of transfers at which anonymous memory passed 50 MiB, in one run of the test each.

| Build | Downloads | Uploads |
|---|---|---|
| Unchanged | 213 | 249 |
| Stack buffers of 16 and 32 KiB, and a copy buffer of 8 KiB | 297 | 535 |
| The bridge's `MemoryBudget` in the client, with 12 MiB | A new connection was refused before 100 | 248 |

Smaller buffers only move the threshold, and their effect on speed and on loss inside the device was not measured. The budget does not count the stack's buffers,
and it resets a stream that has been paused for five minutes. A limit of about 140 connections would fit, but would also refuse ordinary use,
because any idle connection can become a blocked one.

**Fix.** [Every buffer of a blocked transfer is now small or counted](../mobile-memory.md).

**Test.** `TestMobilePackageFitsTheIOSLimitWithManyBlockedTransfers` (tag `lab`), `TestStrictPoolBoundsBlockedTransfersAndStopsNone`.

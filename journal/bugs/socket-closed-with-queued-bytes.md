# A socket was closed with acknowledged bytes in its send queue

**Found by** independent tests of the bridge and of the core.

**Symptom.** A destination that half-closed and read slowly got 135 of 250 kB. A drain exited with status 0 while 1 MB was still queued.

**Cause.** After a FIN in each direction the splice closed the socket at once. Linux gives up an orphan's queue after about seven minutes of a zero window, and the drain no longer counted it.

**Fix.** Every ending waits until the socket's queue is acknowledged.

**Cost.** Such a stream holds its descriptor and delays a drain while its reader progresses, and for 20 minutes if it does not.

**Test.** `TestSocketStaysOpenUntilItsQueueIsSent`.

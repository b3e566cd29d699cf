# A page queued 4 MiB for each hop

**Found by** a code review.

**Symptom.** A peer that did not read made the browser hold eight times the limit of 512 KiB.

**Cause.** The limit had been raised because Firefox's `bufferedAmount` briefly passes 512 KiB at 40 Mbit/s.

**Fix.** Both hops use `carrier.MaxQueueSize`.

**Cost.** A Firefox page without a bandwidth limit may drop datagrams from about 40 Mbit/s on.

**Test.** `TestFullSendQueuesGetNoMoreDatagrams`.

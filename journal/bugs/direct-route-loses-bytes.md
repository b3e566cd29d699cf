# A direct route lost acknowledged bytes

**Found by** an independent tester of direct routes. The same traffic passed through the tunnel.

| Symptom | Cause | Test |
|---|---|---|
| The user quit after the proxy had acknowledged an upload and its FIN. The busy destination read 61 of 150 kB and a reset (3 of 3) | The shutdown aborted the socket with its queue | `TestCompleteUploadOutlivesTheClient` |
| A half-closed, slow destination got 122 of 250 kB, and the application no error (2 of 2) | The socket was closed with its queue, which the kernel dropped after about 425 s | `TestSocketOfAHalfClosedDestinationStaysOpenUntilItsQueueIsSent` |
| An urgent byte was dropped before a clean EOF (3 of 3) | No `SO_OOBINLINE` | `TestUrgentByteStaysInTheStream` |
| 10 s after a reset that followed the destination's FIN, a send still succeeded (3 of 3) | Nothing watched the socket | `TestResetAfterAFINIsPassedOn` |

**Fix.** The destination's socket was an adapter to `splice.Stream`, with none of the splice's rules. It is now [spliced to a pipe](../shared-egress.md), and the client waits for those splices before it exits.

**Cost.** A stop takes up to 2 s while a destination has not acknowledged its bytes. If the client is killed then, the destination gets a reset, as when a bridge is killed.

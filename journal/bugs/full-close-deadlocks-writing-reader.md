# A full close deadlocked a peer that writes while it reads

**Found by** an independent test of the session.

**Symptom.** One end sent 1 MB and closed. The other, which alternated reads and large writes on one thread, blocked for 330 s and got 115 kB.

**Cause.** After the stream's reset nothing read the socket, so the peer blocked in its write and never read the bytes that the splice waited to deliver.
In the other direction, nothing read a stream whose socket had failed.

**Fix.** The socket's input is read and discarded until the delivery ends, and the socket is then reset. A failed socket stops the far end's writes with `CloseRead`.
Discarding ends after 256 MiB without progress, so that an endless writer gets its error.

**Test.** The writing reader of `TestStreamsEndAsOverDirectTCP`; `TestLimitsOfTheWaitForAReader`.

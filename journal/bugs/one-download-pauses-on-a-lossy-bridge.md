# A scenario failed for the backoff of the origin's own TCP

**Found by** CI. An independent tester of flow control found the cause.

**Symptom.** `regression/bridge-random-loss.yaml` allows a download 20 s without a byte. It failed in about 1 of 75 runs, with 24 and 50 s. No stream broke, and the chats and requests of the same session went on.

**Wrong guesses.** Late changes to pacing and probes: an earlier build has the same tail. The exit's small window: plain sockets pause as often.

**Cause.** The scenario's loss of 10% also hit the connection between origin and exit. In every inspected pause the origin's `tcpi_backoff` was 4 or 5, and the waits lie on the series 0.8, 1.6, 3.3, 7, 14 s.
Plain sockets on the bridge's host paused for over 6 s in 5 of 40 downloads, and tunneled ones in 6 of 40. With the loss on every other hop, the longest wait of 30 downloads in 150 s was 0.6 s.

**Fix.** The test was wrong: no proxy can shorten that pause. The scenario now spares the origin's packets (`except_origin`), and keeps its seed, workload and limits. Its longest wait was 1.6 to 2.7 s in six runs.
`bridge-and-origin-random-loss.yaml` keeps the former fault, with every limit but that on the pause.

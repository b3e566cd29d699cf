# Direct routes use the exit's code

**Problem.** Direct routes had their own endings, lookups and UDP flow. An independent tester found nine faults in them, and most had been fixed at the exit before:
see [endings](bugs/direct-route-loses-bytes.md) and [lookups and UDP](bugs/direct-route-gives-wrong-answers.md).

| Option | Result |
|---|---|
| Give the socket-as-stream adapter a watcher, a drain and a shutdown rule | A second copy of the splice's state machine, which the next fix would miss again. Not built |
| Run a session and an exit inside the client | Roles would import each other, and each byte would be encrypted and acknowledged. Not built |
| Two splices with a pipe between them | Chosen. The destination's socket runs the same splice as at the exit, and the pipe only has to end as a session's stream does |

The pipe holds one pooled buffer in each direction, and none while idle. It copies, because a writer must return at a reset while the reader may still use its bytes.

Package `transport/egress` has the exit's name servers, dial, race of addresses and UDP flow. The exit and a direct route each implement `FlowHost` and `Rules`.
The cache, the port budget and the flood limits stay at the exit, since they serve many users. On Windows and macOS without TUN a direct route asks the system's resolver, for the rooted name:
only that knows the name servers there.

The splice's tests of endings run through the pipe as a third driver, and the exit's tests of names run on a direct flow too.

**Cost.** A copy and a handoff for each 32 KiB, and one more goroutine pair for each connection. On two busy cores that also ran curl and the origin, old and new alternately:
1 GiB came at 183, 289 and 272 MB/s before, and at 237, 234 and 241 MB/s after. The median of 200 requests by name took 3.5, 5.4 and 3.0 ms before, and 5.2, 5.0 and 6.0 ms after.

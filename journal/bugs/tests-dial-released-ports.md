# Tests got connections that were meant for another test

**Found by** repeating every test beside others.

**Symptom.** The origin of `TestShortBodyEndsInReset` read the ClientHello of a cluster link in 1 of 1,700 runs. That of `TestEveryWorkloadCompletes`
counted two unknown connections in 1 of its first 96.

**Cause.** Probably the bridge's harness; the sender was not recorded. It stopped a node's newest generation first, which then waits 6 s for the
older ones. They dialed its closed ephemeral port every 50 ms, while the kernel could give that port to any listener. In a namespace of its own,
one run of the package dialed closed ephemeral ports 1,590 times. 77 other packages did so 5 times together.

**Fix.** The harness stops a node's generations together. One run then made 119 such dials, to 3 ports instead of 17. The failures are too rare
to measure a new rate, and remain possible.

**Wrong guess.** Taking the link ports from outside the ephemeral range left 1,675 dials.

**A hang that fits.** `TestStreamsEndAsOverDirectTCP` hung in 1 of 15 runs, beside the bridge's tests on starved cores. One download's reader ended
early, and its sender's queue never emptied. That follows if the origin accepts another test's connection instead of its own. It also follows if the
product resets the stream, which the goroutine dump could not exclude. The origins now listen on 127.0.0.78, and 40 of 40 runs passed, ten at once.
A recurrence would point to the product.

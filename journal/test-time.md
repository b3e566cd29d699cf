# The time that the tests take

## The problem
CI took 1,167 s of a limit of 1,500, and each feature adds tests. No test or limit was to change, and timed scenarios were to see no higher peak of load.
The events of `go test -json` gave the critical path, on 32 cores.

| Stage | Critical path | Change | Before | After |
|---|---|---|---|---|
| Untimed tests | The race tests of packages that use `synctest` run on one thread, and started after all others. The broker's took 258 s while most cores were idle | The three longest packages start at once, as four processes each | 414 s | 257 s |
| `lab/command` | 41 regression scenarios in random order, six at a time | Longest first, ten at a time. The short runs of router pairs go two at a time instead of six, which keeps the peak | 342 s | 230 s |
| `test/promises` | Scenarios of 130 s started last | Longest first, still 20 at a time | 225 s | 183 s |
| All lab packages | The sum of two lanes, which includes the last two rows | Short packages fill the wait for `test/deployment` | 707 s | 610 s |
| CI | | | 1,167 s | 927 s |

Each figure is one run, and the later one had about 80 more tests. In it the host's CPU was at 89 to 99% for the first two minutes. In the lab stage it was at most 86%
in any 15 s, and highest at the first scenarios' start and while `test/release` compiled beside the promises.

Two older tests failed in that run, in the untimed stage, by races in their set-up. One aborted a socket whose kernel still held 1,128 bytes, which 6 of 132 runs on three
loaded cores repeated. The other, by reading, started a front before its broker and did not wait for a health check.

## Not chosen
| Option | Reason |
|---|---|
| A third lane of lab packages | By arithmetic it saves over two minutes, but puts browsers beside timed scenarios |
| One pool for all scenarios of `lab/command` | Longest first leaves the short ones, which are mostly process starts, beside the scenario that limits a stall. The three scenarios of `TestSlotPolicy` take 226 s in turn, and bound the package anyway |
| Every one-thread race test from the start | It adds 16 processes to the busiest minute, in which tests on real time run |

## The fast tier
`make test-fast` with an empty test cache and a full build cache, three runs each on a quiet host:

| Cores | Time |
|---|---|
| 32 | 32, 22, 22 s |
| 8 | 46, 37, 39 s |

The slowest packages are the client's policy (18 s), the broker and the session (15 s each). A guess that more tests had to leave the tier came from one run
of 106 s on nine shared cores, and was wrong.

# Test reliability

## The problem
`TestNodesGetCertificatesByACME` failed once in CI, after 24.54 s, on 32 cores. Only the end of the output was kept, and it held
Pebble's log and not the test's message.

## Guesses

| Guess | Experiment | Result |
|---|---|---|
| A first handshake waits for the authority longer than `pathfrost check` does | The test alone, 410 runs, up to 20 at once on 4 cores | 6 failures, but after 36 to 42 s and with no certificate issued. Not the CI failure |
| The bridge opens port 443 after its link port, for which the test waited | Reading | Possible, but the window is about a millisecond. The test now waits for both |
| Creating a namespace fails under concurrency (an interrupted netlink dump) | 2,560 hosts with routers, from 16 goroutines | No failure |
| Another test's cleanup kills `pathfrost check` | The whole package, 4 runs; then a test of `process.Group` alone | `signal: killed` in another test of the first run, and at once in the small test |

Running the failed test alone was the wrong first step: the cause needs other tests in the same process.

## The parent-death signal follows the thread
Linux sends `Pdeathsig` when the *thread* that forked ends. `process.Group.Start` locked a goroutine to a thread and let the
runtime discard that thread when the child exited. The thread was an ordinary one, from which other goroutines had forked
`Namespace.Command` children earlier. Those got SIGKILL. A command is exposed for as long as it runs, and `pathfrost check` runs for
22 s. This fits the CI failure (certificates issued, then an end before the test's timeouts), though its message is lost.

| Option | Verdict |
|---|---|
| Fork every such command from a locked thread | Each caller of `exec.Cmd` would have to know |
| Park the thread for ever | Leaks one thread per child; runs with churn start thousands |
| Restore the thread's namespace and affinity, and unlock it (`process.BorrowThread`) | Chosen |

## Pebble hangs on concurrent orders
In the 6 failures above, Pebble 2.4.0 stopped answering all three nodes in the middle of their first requests. Its source has a
lock cycle that fits: the authorization handler holds an authorization and reads the store, a new order holds the store and reads
every authorization, and a third request waits to write the store. No stack dump confirmed it. The test now starts one node at a
time, and a node orders its names in turn.

That needed a change that operators gain from too. Nodes ordered a certificate during the first visitor's handshake, and were ready
whether or not ACME worked. Now they order at start, repeat a failed order, and are ready only with every certificate.

## A fork holds released ports
Between fork and exec a child holds a copy of every socket, so a port that `PortAllocator` has just closed may still be bound. With
8 goroutines forking on saturated cores, 15 of 1,500 immediate binds failed. Closing under `syscall.ForkLock` leaves 4, from the
moment between the parent's wake-up and the kernel's close-on-exec. Nodes that are processes bind far later than that.

## The report
`go test -json` cannot tell `t.Error` from `t.Log`, but text written to `t.Output()` has no `file.go:line` prefix. Tests write node
logs there, and `.ci/report.jq` ends a failed run with the prefixed messages, panics and race reports only.

## The systemd unit
It was started under systemd 252 as process 1 of new PID, mount, network and cgroup namespaces, with stub targets: seven roles, the
front on port 443, then `check`, `publish`, a download, a restart and a SIGKILL. All worked. `DynamicUser` gave every instance the
same user, named after the template, so the unit now sets `User`. No automated test starts it.

## A dropped last record is silence
`TestTamperingCostsOnePath/drop` required a TLS failure, and failed 3 of 22 runs under the race detector. If the dropped message is
the last that the path's cap allows, no record follows, and both endpoints time out after 25 s. The test passed only when the bridge
did so first. It now accepts a timeout only if no data message followed the drop: 36 of 36 runs passed, 18 of them with a timeout.

## Failures from starved cores
With two test loops on 4 cores, Firefox did not start within two minutes, two browser downloads ran at 0.4 Mbit/s and timed out, and
the P7 check blamed a crash for an answer that was late before that crash. All passed on the same cores without the second loop.

## The race detector and virtual time
Two `-race` runs, of different packages, crashed inside the detector. In Go 1.26's `runtime/time.go` all timers of a `synctest` bubble
run in one race context, and `maybeRunChan` runs a due timer on whichever thread selects on it, so two threads can use that context at
once. Removing coinciding timers from the product cannot cover 16 packages and their libraries. Those packages now run with `-cpu 1`
under the detector, which still finds races by their missing order. The slowest takes 181 s instead of 80. The crash was never
reproduced, so the cause rests on reading.

## An unexplained browser failure
`TestPageRecoversFromFreezeSleepAndNetworkChange/chromium` failed once, in a full CI run at `adddbb1`. After 31 s of SIGSTOP and a
SIGCONT the page logged nothing for 90 s, not even a failed poll, so its renderer was probably dead or still stopped. The test alone
then passed 110 of 110 runs, up to 70 at once. No thread that could deliver a parent-death signal was found by reading. Nothing was changed.

A second search did not reproduce it either, and ruled out three guesses:

| Guess | Experiment | Result |
|---|---|---|
| Freezing and resuming at once leaves the timer worker frozen | 600 cycles with gaps of 0 to 2.5 ms | The worker answered after each |
| Chromium kills a child that resumes after it | 6 sleeps of 31 s, resumed in both orders, up to 2 s apart | No process died, and the page polled |
| The timer worker had failed to load | The test's sequence with a missing worker, 10 times | Matched within 2 s of each wake-up |

The third still showed a real fault: without its worker the core had no timers until the next network event. It now falls back to the
window's. The likeliest cause left is a renderer killed for lack of memory, which nothing recorded. A failed test now prints the browser's
processes with their states, and a renderer's crash.

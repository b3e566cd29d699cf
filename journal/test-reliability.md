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
| Restore the thread's namespace and affinity, and unlock it (`process.RunOnLockedThread`) | Chosen |

## Pebble hangs on concurrent orders
In the 6 failures above, Pebble 2.4.0 stopped answering all three nodes in the middle of their first requests. Its source has a
lock cycle that fits: the authorization handler holds an authorization and reads the store, a new order holds the store and reads
every authorization, and a third request waits to write the store. No stack dump confirmed it. The test now starts one node at a
time, and a node orders its names in turn.

That needed a change that operators gain from too. Nodes ordered a certificate during the first visitor's handshake, and were ready
whether or not ACME worked. Now they order at start, repeat a failed order, and are ready only with every certificate.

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

## A browser that did not wake up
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

A third search did not find the cause either:

| Guess | Experiment | Result |
|---|---|---|
| The stop lands inside the core, whose runtime then loses a timer | A busy loop in the log call of a poll, a match's start or end, or the NAT test, stopped there for 31 s; 12 runs | Matched within 1.6 s each time |
| It lands inside a window timer | The same in a `setTimeout` callback | Matched within 1.5 s |
| Another test kills a reused process ID | Read every `Kill` in the tree | None keeps an ID for long after its process has exited |

It showed that the tab stays hidden after the test's freeze. After one stop inside a window timer, no other fired in the remaining two minutes,
probably because Chromium charges the 31 s to a hidden page's CPU budget. That delays the page's counters, but not the core, whose timers are in the worker.

A fourth search produced the symptom by accident: 4 of 119 runs, all within 20 s; the three crash dumps that were read had the same time, to 60 ms. The loop ran in the
background of a shell, which had exited at that moment. When a process group becomes orphaned while a member is stopped, the kernel sends
every member SIGHUP and SIGCONT. The browser was in the test's group, so its zygote died, and it aborted with "GPU process isn't usable". Ending
the shell on purpose during the sleep repeated this at the first try. With the browser in a group of its own, the same sequence passes. The original
failure left no record of its processes, so this cause fits it and is not proved. Another 74 runs in a session of their own all passed.

## Two X servers, one keymap file
`TestDNSHTTP3AndACallSurviveRelayLosses` failed 1 of 39 runs with 20 copies at once, after a wait for quiet interfaces had been added.

| Guess | Experiment | Result |
|---|---|---|
| The origin's "TLS handshake error: EOF" is an aborted page load | Read passing runs | They log it too |
| Chromium changes its certificate verifier at start, as other projects report, or sees a late network change | Network logs of 100 starts of the test, 4 at once | No such event, and no failure |
| The host runs out of process IDs | It did, by accident | The same symptom. But a copy has about 700 threads, so 20 copies alone do not reach 32,768 |
| A race between copies | 42 runs, 14 at once on 6 cores, with the browser's log | 4 failures, all with "Missing X server" |

Every host has display 1, and all shared `/var/lib/xkb`. Xvfb has `xkbcomp` write `server-1.xkm` there, reads it and deletes it. If another server
deletes it first, Xvfb exits, after it has opened the socket for which the test waited. Each server now has its own directory, and the test waits
for `-displayfd`. Of 42 starts under the same load none lost its X server; that load was too high for the rest of the test, and `dig` timed out in several.
A failure of this test also hung until the package's timeout, because a deferred `Close` waited for a handler that ended only with the test.

## New hosts that were cut off
Four cases of `TestRelayClassAndConnectMatrix` failed within five seconds, as if STUN were blocked. The guess was an overflow of the kernel's neighbour
table; its counter was 0. The end of a veth pair that comes up first keeps a queue that drops everything, until a kernel worker handles its carrier
event. If the router's ARP reply is dropped, the host asks again after a second. IPv6 addresses wait for a worker too, even with `accept_dad` off.

| Hosts created by 10 goroutines on a busy machine, 160 a run | First round trip of a new host |
|---|---|
| Before, four runs | Over 1 s for at least 9 in each run |
| Waiting until the router's device runs, three runs | At most 135 ms. IPv6 still lost a second |
| Also waiting for tentative addresses, half of the hosts with IPv6, three runs | At most 130 ms |

`IFA_F_NODAD` looked simpler, and fixed a failed `bind`. But it only hides the flag: `TestFasterFamilyOvertakes` failed 1 of 25 runs with it, and 0 of 200
without. The same wait replaces the 1.5 s of silence that browsers waited for, which a late worker could outlast.

## An idle client under scheduling pauses
`client-idle-replacement` allows 795 bytes a second, and gave 1,185 once in CI. Packet captures of a run with 1,030 showed:

| Cost | Cause | Change |
|---|---|---|
| A second match, 10 kB, for each client | The surviving path answered half a second late, so a resume was sent beside the pending spare request | An idle session counts that request |
| 23 kB, and a slot for 30 s | The broker gave that resume to two relays. The winner was retired before its bridge confirmed it, so nothing cancelled the other, which repeated its ClientHello to a closed port | The client withdraws the offer of a match that ends within 3 s |
| About 6 kB, in other runs | A path's first hello was 250 ms late, and both ends repeated it with padding | None |

Confirming closed paths at the bridge was tried first. Its test failed, probably because the retirement arrives on another path before the acknowledgement that verifies this one.

With the lab stopped for up to 250 ms about once a second, at 85 to 91% host CPU, the old build exceeded the limit in 3 of 18 runs. In the one series beside the new build
both passed 8 of 8 (550 to 749, and 607 to 765), so these runs do not show the gain. Without pauses, the loss of all six relays costs about 725, and one more match would exceed the limit.

## What loads a CI host
- The release test compiled five platforms from a cold cache, beside the promise check: 718 CPU seconds. `.ci/run` now builds the release first, which leaves 105.
- `test/browser` started as many browsers as the host has cores. It now starts 10, with 3,200 threads at the peak; a host has 32,768 process IDs.
- Headless Chromium 156 renders its address bar's popup. Without it, and without software WebGL, a start takes about 1.2 CPU seconds instead of 2.9.
- About 30 scenarios start together. Among them, the longest stall of `spare-refused` was 0.92 s or more in four of five runs, against 0.24 to 0.67 s in nine runs outside the suite. It now starts later.

No lab package now takes more than about 10 cores over 8 s. These checks failed only while other work held the host above 80% CPU, and were left as they are:

| Check | Limit | Passing runs | Failed runs | Cause |
|---|---|---|---|---|
| `spare-refused`, refusals | 0 | 0 | 2 to 21 | The lab took 5 s to start the replacement relay |
| `spare-refused`, longest stall | 1 s | 0.2 to 0.7 | 1.05 to 4.3 | Not traced |
| `bridge-congested-link`, longest wait | 15 s | 3.9 to 10.4 | 15.1 to 19.0 | In one, with 6% late packets, the bridge took itself for short of CPU before it noticed its link |
| An idle Chromium carrier | 100 bytes a second | 91, 97 | 102 to 129 | After a pause of 300 ms Chromium sends up to four checks at once |
| Firefox's datagrams under loss | 85% | | 56 to 76% | Not traced |
| `censor-udp`, offers | 2 | 2 | 3 | The idle bridge reported an overload, and an offer was refused |
| Promises, `redials` and `memory-pressure` | | | Once each | A client took a new match after seconds of silence; the buffers filled to only 62% |
| Three tests of package `client`, under the race detector | | | Once each | Two fit a successor session that took over 2 s to start |

## A cancellation that counted as a break
`TestCancellationIsNoViolation` failed once in CI. A context cancels its children in turn, so the application's reset could reach the origin before the origin's own context ended.
On two shared cores it failed 44 of 10,000 times, and none once the origin asks the parent. The same race could add a false P1 violation at the end of any run.

## A repeated local port
`TestPacedMappingsFollowTheBudgetAndMeetAGuess` failed 8 of 100 times. It guesses the 400th mapping of a sequential router. The virtual network draws local ports from a range of 1,000,
and a socket that drew the port of the one just closed reused its mapping, so there was no 400th. The test's sockets now have distinct ports; its assertions are the same.

## A search for chance failures
Three of four full CI runs had failed, each on another test. Three searches ran on four cores:

| Search | Runs | Found |
|---|---|---|
| `make test` beside `make test-race`, with at least ten busy processes | 1 | `TestStreamsEndAsOverDirectTCP` timed out. It needs 69 CPU seconds under the race detector, and did not get them in 4 minutes. Left as it is |
| Whole packages, nine at a time, each stopped for up to 0.4 s every 2 s | 2,440, mostly of small packages | The first two rows below |
| 1,135 tests of the packages that use virtual time, each alone and with an equal share of CPU time | 672,000; median 244 a test | The last three rows |

| Test | Failures | Cause | Change |
|---|---|---|---|
| `TestMemoryStaysWithinBudget` | 1 of 8 | The product: an eviction's timer kept the connection's buffers reachable for 100 ms after the budget had counted them as free | The account drops its reference. `TestEvictedConnectionCanBeCollectedAtOnce` |
| The standby's three tests with real servers, under the race detector | 10 of 10 runs, with ten copies | The front refused new sessions as overloaded. It shared its one thread with the simulations, and with the test's own retry every 10 ms | One retry a second: 3 of 10. Not parallel either: 0 of 10 |
| `TestIdleCarrierIsCheapAndNoDatagramWaitsARoundTrip`, seen in those runs | 10 of 600, on a virtual clock | Its audio began while one of two polls was being renewed, so the second packet waited for that one | It starts at a known phase, and has a case for each: 0 of 2,500 |
| `TestLastResponseLetsOtherHTTP2RequestsFinish` | 1 of 1,503 | net/http dialed a second connection before it had pooled the first. Every repeated failure had two dials | One connection: 0 of 12,000 |
| `TestBlockedFallbackServersDoNotHoldUpARetry` | Always, when run alone and twice | Package `net` made a global channel inside the first bubble | `TestMain` makes the first lookup |
| `TestOnlyThreeDeclinesInARowDemoteAProvenRelay` | 2 of about 6,700 | Not found. A collision of two clients' 16-bit tags would explain 1 in 22,000. The guess that an offer missed the relay's poll showed in none of 4,500 runs | None |

Suspects that were not flaky:

- `TestSilentConnectionsDoNotKeepRelaysOut` and `TestSteadyFlowCanSpeedUpWithSmallCopyBuffers` passed 184 of 184 runs, and `TestKnownRelayReconnectsInOverload` 418 of 418, beside the first search.
- `TestAcknowledgementsLeaveRoomOnAThrottledUplink` had a load of 0.899975 against a limit of 0.9, but the same in 8 of 8 runs. Only a change to the session can fail it.
- `TestDrainNeedsNoFreeSlot/another_bridge` took 20 s longer in 2 of 52 runs, and passed. In a logged run the client stopped 48 ms after it had asked its only relay to redial, and no CLOSE was answered.
  The redial had dropped the paths, and a stopping client attaches none, so the bridge waited as for a killed client. Since relays retain the old WebSocket, none of 150 runs has waited.

Repeating tests on the host's loopback used up its ports within a minute. Such a loop needs a network namespace of its own.

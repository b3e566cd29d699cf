# A bridge past its CPU capacity delivered nothing, and the loss of one bridge collapsed the others

**Found by** an independent tester of the whole system past its limits.

**Symptom.** 600 users asked a bridge with 9% of a core for 30 Mbit/s. It delivered 0.03, 687 streams broke, and 19 MB from relays stayed unread.
With three bridges at 70% load, one froze. The others had not recovered after 105 s, opens took 43-55 s at p50, and 12 of their sessions broke.

**Cause.** Every delay caused more work.
- One queue held all tasks, and a carrier's turn read only a few messages and answered each with a write. Clients repeated their probes faster than that.
- The bridge took its own unread acknowledgements for late paths. A timer that had waited 2 s counted as a pause of the process, after which a session sends no data until its path is confirmed again.
- The overload was declared 15-25 s late, since its probe waited in that queue. Clients replaced their relays meanwhile, and the gate opened further for each session without a path.

**Fix.** [Classes of work, and sessions that know the loop's delay](../bridge-shedding.md). The tester had tried declaring the overload sooner, which did not help alone.

| | Before | Now |
|---|---|---|
| 600 users, 8-9% of a core for 110 s: goodput; broken streams; failed opens | 0.03 Mbit/s; 687; 762 | 12, and 30 on a quieter host; 0; 0 |
| 1,860 users on three bridges of 0.15 core, at 70% load; one freezes. Opens of its users, p50; last | 50; 63 s | 6.4; 10.7 s |
| The same: opens of the others, p50; last | 8.8; 52 s | 5.0; 7.0 s |
| The same: chats are normal after | not in 62 s | 15 s |
| 960 users on a busy host: opens of the frozen bridge's users, p50; last | 31; 51 s | 5.4; 6.9 s |
| 1,320 users, at 50% load: the same | 4.5; 5.8 s | 3.1; 4.0 s |

Each is one run, and those of a lost bridge include [the clients' recovery budget](../recovery-budget.md). Clients and relays took up to 83% of their ten cores before, and 74% now.

**Cost.** While a bridge is overloaded, a lost relay stalls its user at least 1 s longer, a lost chat packet has no copy, and the heap may grow to three times the live one, within `memory_limit_mib`.
A bridge that is short of CPU takes half as many relays' connections as before.

**Test.** `TestBacklogOfOneClassDoesNotDelayAnother`, `TestBackloggedClassesShareTheTimeByWeight`, `TestExternalWorkGetsItsShareOfABusyLoop`, `TestQueuedMessagesOfACarrierAreAnsweredInOneSegment`, `TestServerSendsNoProbesWhileItsInputWaits`,
`TestTimerThatWaitedForItsTurnIsNoPause`, `TestClientSendsAnOverloadedBridgeAboutAsMuchAsATimelyOne`, `TestEachDisconnectedSessionMakesOneConnectionCheaperInEachInterval`.
`TestNodeIsShortOfCPUOnlyWhileItsInputWaits` and `TestCollectorAllowsMoreGarbageOnlyDuringAnOverload` cover the node's use of the delay.

**Open.** At four times its capacity a bridge delivers [a quarter of its proportional rate](../bridge-shedding.md#what-stands-in-the-way). `TestSessionsFixedCostFallsToAQuarterAtFourTimesABridgesCapacity` is expected to fail, and shows one cause, not the goodput:
in two minutes a chatting client writes 70 times to a bridge that is 4 s behind, and 144 times to a timely one. In the same simulation an idle client's writes rise from 12 to 28.

# A client gives up the paths to an owner with a round trip of 8 s

**Found by** an independent test. **Fixed,** but for [one case](#without-the-standby) without the standby.

**Symptom.** One bridge's link gets 4 s of delay each way, 500 ms of jitter and 3% loss, while relays churn. In 6 of 10 runs, one chat of six breaks or hangs, 38 to 51 s after its last byte.
The standby does not prevent that. No byte is wrong, and new connections use another bridge. Without the loss and jitter, 3 of 3 runs passed. `lab/scenarios/bench/client/very-slow-bridge.yaml` shows it.

**What one client's log shows,** in seconds from the start of its last resume window:

| Time | Event |
|---|---|
| 3, 6 | New sessions start at two other bridges, and take over the standby |
| 7 | The client closes the slow owner's standby path |
| 2, 6, 7, 18, 28, 38, 49, 59 | It asks relays to redial: a new relay about every 10 s |
| 20 | A new standby path to the slow owner attaches |
| 26 | The client closes it, 6 s later, which is less than one round trip |
| 60 | The session breaks |

**Cause.** With 3% loss, TCP to that bridge delivers in bursts that are 10 to 45 s apart. A new path needs two such round trips, so only a path
that exists already is of use, and the standby is the one that no relay's redial replaces. Four rules threw it away or kept data off it:

1. On a front's report of a silent owner, the client closed the standby to open one at another front, even with a single front.
2. Both ends of the session closed a path after 25 s of suspicion, even their only one.
3. The long replies made the uplink seem throttled, so the client closed the standby once a relay's path had worked for 5 s.
4. The session takes no round trip sample of 6 s or more. Each path was therefore suspect again 0.5 to 1 s after a burst, and took no data until the next.
   The policy saw the old round trip too, and sent new connections back to that owner.

The servers had [their own part](slow-node-link-stalls-at-each-loss.md).

**Wrong guess.** The first reading of the log blamed the relays' dials, which get 10 s and need 24. A relay reaches that owner through another bridge's
standing link anyway, and a dial that succeeded would only replace one slow connection by a new one.

**Fix.** The client tries a second standby beside the first, only at another front, and keeps whichever delivers first. A fallback path, or one whose last
reply took 6 s or more, is closed only after 60 s. Such a slow path takes data while it is suspect, and the policy sees its reply delay. A standby stays for 2 min
after a report of silence.

| Build, at 43-55% CPU | Runs that fail | Broken chats | Longest wait of a chat | Slowest first byte of a new connection |
|---|---|---|---|---|
| Before | 4 of 6 | 8 | 84 s | 31 s |
| Without rule 1 | 3 of 6 | 4 | 83 s | |
| The servers' fix alone | | 4 in 4 runs | | 40 s |
| The servers' fix, without rules 1 to 3 | 1 of 10, a hang | 0 | 83 s | |
| And without rule 4 | 0 of 10 | 0 | 50 s | 6.4 s |

In two of the last ten runs no session had that owner.

**Not tried:** samples above 6 s in the round trip itself. Every timeout of the session derives from it, and a paused process gives the same samples.

**Two variations still failed** in an independent test, once each.

| Variation | Cause | Fix |
|---|---|---|
| Both of two bridges at a round trip of 4 s with 5% loss: a break | The front ended its carriers, and the client released 35 relays within 6 s each, before their dials of 12 s could end | The oldest attempt whose relay is live stays until another works |
| The original, with a download of 40 kB/s on the same link: a hang of 96 s | The owner closed each new path after 25 s, just before its first acknowledgement | A path whose packets still arrive gets 45 s |

Two and three runs then passed at 56% CPU, with waits of up to 66 s.

## Without the standby

**Symptom.** With `standby = false`, 4 of 12 runs still broke one to three chats.

**Causes,** from traces of the policy, of every packet, and of the kernel's TCP state:

1. **The session's own probes filled the hop.** At this round trip and loss, a TCP connection carries 0.7 to 2 kB/s. A session that had once been fast repeated its full-size probe every second,
   and a new path's hello twelve times in its first two seconds. One client sent 75 kB in 15 s for a chat of 200 B/s, and 27 kB waited in one bridge's socket. Replies then took 22 s.
2. A slow path was late after its old round trip of 0.2 s, and so was probed all the time.
3. The relay retained the slow bridge's WebSocket, but sent nothing on it, and the client closed its path.
4. While one slow path worked, the session closed each new one after 6 s of suspicion, before its first reply. No path was ready when the relay left.

**Fix.** Probes that may still be in a queue are not repeated at full size. A slow path's next reply is due after its last reply's delay.
A relay keeps each answered channel on its WebSocket, and the client keeps that path until the replacement is prompt. While the last reply on any path was slow, every path gets 60 s.

| Build, each with the rows above it; host at 41-55% CPU | Runs that break a chat | Longest wait of a chat in each run |
|---|---|---|
| Before | 4 of 12 | 29-74 s |
| Fewer full-size probes (1) | 2 of 5 | 42-81 s |
| A slow path's own reply time (2) | 2 of 6 | 43-66 s |
| The retained path (3) | 2 of 10 | 31-72 s |
| 60 s for every path (4) | 0 of 12 | 24-64 s |
| The relay retains every WebSocket with paths | 0 of 12 | 24-58 s |
| No redial to an owner that answers on a retained path | 1 of 12 | 23-66 s |

In the last row but one, a new connection waited 18 s: the client had sent both relays back to the slow owner, and its successor's paths with them. Otherwise the slowest took 4.6 to 5.4 s, as before.

**Still open.** In the last row's failure the client's only relay left 7 s after the first slow reply. Two links between bridges then stalled for 30 s, delivered the new paths' hellos, and stalled for over 20 s again.
No stall lasted 60 s, but the window restarts only when a new path's second round trip confirms it. A longer wait at the client alone would not help, since the owner ends the session too.
The owner cannot wait longer on packets that arrive in one direction, or it would miss its deadline for a cut downlink. In the test it hears the path's hellos for 40 s and gets its first acknowledgement after 80 s, which is that deadline. A longer grace would fit the test, and not two stalls of 45 s.
A datagram link between bridges would remove the stalls, and was not built.
`TestVerifiedPathKeepsItsSessionThroughTwoLongStalls` is expected to fail.

**Wrong guess:** that the lost path was the whole cause. With causes 1 to 3 fixed, 2 of 10 runs still failed, because churn takes the retained path too.
**A first limit on probes** applied to every suspect path. Where only large packets were dropped, small ones then kept the client's window open for 111 s, which two simulations caught. A loss that is proven now lifts the limit.
**Rejected:** "Trial: wait four slow round trips before trying other routes to an owner". No chat broke in 12 runs, as without it, and the waits were up to 77 s.

## Every bridge slow

**Symptom.** At a round trip of 5.5 s with 4% loss (`every-bridge-slow.yaml`), the slowest first byte of a run took 48 to 84 s. In two of six runs an open was refused after 75 s.

**Cause.** Most of it is TCP's. A hop that sends 50 segments in a round trip nearly always has one to repair, so each direction waits a further round trip. An exchange takes three, and a first byte two exchanges.
Plain TCP over the same link, with no Pathfrost, shows it:

| Three seeds each | Median exchange | p99 |
|---|---|---|
| Plain TCP, 2 messages a second | 6.4-7.0 s | 18-27 s |
| Plain TCP, 10 messages a second | 14.7-16.5 s | 35-48 s |
| Pathfrost before | 18.5-21.2 s | 34-55 s |
| Pathfrost after | 17.9-21.1 s | 38-50 s |

A link between servers carries many sessions, so it cannot send few segments, and a browser relay has only TCP. The rest of the tail was causes 1, 2 and 4 above.
With those fixed, the slowest open in the traces of nine runs took 50 s, and no chat broke. Six of them had the rejected trial above, and one of those six counted a stream as not opened, which was not explained.
The slowest first byte is still 48 to 76 s.

| Tried | Result in six runs |
|---|---|
| "Trial: start a slow session's new path as suspect", so that it takes no data from paths that work | The same median, and two opens refused. Reverted |
| The front does not end its carriers when it hears no bridge for 2 s | Slowest open 48 s, slowest first byte 48-77 s. Not taken: a front that is really cut off would keep its clients |

**Checked afterwards:** in `bridge-congestion`, seed 1 closes 9 healthy paths against 3 before these changes, with a chat p99 of 41 s against 44 s, in one run each at 58 and 27% CPU. Seed 2 closes none in either.

**Tests.** `TestPathToAVerySlowOwnerOutlastsTheRedialOfItsRelay`, `TestPathStaysOnItsWebSocketUntilEitherEndClosesIt`, and those in the session's `slow_path_test.go`.

# A client gives up the paths to an owner with a round trip of 8 s

**Found by** an independent test. **Fixed.**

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

**Still open with `standby = false`:** 4 of 6 runs break. A relay has one WebSocket, and leaves the slow bridge within a second, so no existing path survives.

**Still open.** An independent test made every bridge slow: a round trip of 4 to 6 s, 300 ms of jitter and 3 to 5% loss. In nine runs of such variations no chat broke, and the longest wait of one was 57 s.
With every bridge slow, one new connection in each run waited 57 to 74 s for its first byte. An open is refused after 75 s. The cause was not examined.

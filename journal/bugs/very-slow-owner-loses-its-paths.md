# A client gives up the paths to an owner with a round trip of 8 s

**Found by** an independent test. **Open.**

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

**Likely cause.** The first guess was TCP's retransmission timeout at that round trip. The log points at the policy instead. A relay's dial needs three round trips, or 24 s, and each match is
replaced after 10 s. The path that did attach was closed before it could deliver. The policy's timeouts for the old session seem to use a round trip from before the delay rose, or that of the newer session.

**To try.** Keep a path to a session's owner until another has delivered for that session, and take the time of its attachment as a sample of the round trip. Add an owner with this delay to the policy's simulation first. No fix has been tried.

# Relays without a route to the bridges were tried for 10 s each

**Found by** an independent test of the core.

**Symptom.** 40 of 48 relays lost their route to the bridges, and still reached the front and the clients. 6 of 32 chats broke beside free, working relays.

**Cause.** The client's old relay was live and silent, so the client blamed the bridge and gave each new relay at least 10 s. Five attempts fitted in the 60 s.

**Fix.** While a session awaits its resume, a new relay that has reached no bridge 1 s after its answer, or four round trips, gets another attempt beside it. The old relay stays.
This does not apply if the bridge is known to be slow or has answered another new relay, nor to a paced match, nor to a relay of 0.2.0, which does not report its dial.

**Failed attempt.** These attempts at first counted as failed matches. The backoff then delayed the next session by over 20 s.

**Not done.** Pausing a relay after its own failed redials. That takes 30 s, and affects only relays that had a client.

**Cost.** If every dial goes unanswered, a client makes up to about 40 matches within the 60 s in place of 5. When no bridge is up, relays leave the pool after one such dial.
A relay does not count a dial that its client abandons, so one without a route stays in the pool for longer.

**Test.** `TestRunOfRelaysWithoutABridgeRouteBreaksNoStream`. `TestUnansweredDialsToAnOverloadedBridgeAreNotOverlapped` and `TestAttemptsOfTheResumeWindowDoNotDelayTheNextSession` cover its limits.

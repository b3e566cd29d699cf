# Clients stayed on a bridge whose exit was down

**Found by** an independent test of the bridge.

**Symptom.** After the healthy one of two bridges was restarted, every request failed for good. After three short outages of the canary, a client
could not leave a bridge whose exit then really failed.

**Cause.** A session created during the failure was never told to move, since it had found no other node at that moment. For older ones the notice
could not be withdrawn, so each outage cost a session for as long as it had a stream, until the limits for a client or a token were reached.

**Fix.** A younger session is told after 10 s. The notice names its cause, the client starts a successor only for a new stream, and the owner
withdraws the notice when the exit recovers. Telling younger sessions at once would make clients create sessions in a loop while every exit is down.

**Cost.** A new flag and a new control message, which older clients ignore. A client that reaches no working exit [creates further sessions](canary-outage-multiplies-sessions.md).
It prefers such a session to a draining one whose exit works.

**Test.** `TestSessionCreatedOnAFailedExitIsToldToMoveAndLaterToStay`, `TestOutagesOfAnExitCostNoLastingSession`.

# An outage of the canary multiplied sessions

**Found by** an independent test of [an earlier fix](failed-exit-keeps-sessions.md).

**Symptom.** While only the canary was down, a user with lasting connections got a further session every 10 s, up to seven. Three users filled a
bridge with `max_sessions = 12`, and a fourth timed out, in 3 runs of 3. A client with seven sessions could not leave a draining node.

**Cause.** The owner told its sessions to move whether or not another exit worked, so each successor was in the same state 10 s later.

**Fix.** Forwarding links carry the state of the sender's exit, and a node tells no session to move while every other open node reports a failure too.
The three users then held three sessions, and the fourth connected (1 run). A client starts successors for a failed exit only up to five sessions,
which leaves two for drains and upgrades.

The status byte for "takes sessions" would not do: an overloaded node clears it although its exit works. Closing a successor that gets the same owner
would not either, since it already has the stream that started it.

**Cost.** One byte in the link's status, which older nodes ignore. A node whose exit is down keeps links to its peers. A peer that is unreachable or
older counts as working, because relays may reach it, so a client can then still collect five sessions.

**Test.** `TestSessionIsToldToMoveOnlyWhileAnotherExitMayWork`, `TestOutageOfEveryExitLeavesRoomForTheSuccessorOfADrain`.

# In a partition, a client stayed on the front whose brokers had no relay

**Found by** an independent test of the core.

**Symptom.** Two sites, each with a front and a broker, lost their link. All relays polled through the first. Clients that preferred the second were refused until their streams broke,
with 26 of 32 slots free: 6 of 6 clients.

**Cause.** Any sealed reply kept a front first in the client's order, a refusal too.

**Fix.** A broker that does not reach all its peers says so in its refusals. If those last 3 s, a resume tries one other front, and a new session after 15 s.
A resume tries every front once at that pace, and faster if there are over five. Each other move doubles the time, up to a factor of eight. If the other front has not replied after one stagger, the request also goes to the first; if it replies later, the next request goes to it.

| Attempt | Result |
|---|---|
| Move after every third refusal | Not built: with a full pool, clients would dial blocked fronts every second or two |
| Move after any lasting refusals, and put the front last. We wrongly thought that the reply had no room for a flag | An independent test broke 4 of 8 sessions with a full pool and three blocked fronts. An offer took 7-9 s, and brokers keep a resume's slot for 4 s |
| Try only one other front | 0 of 8 broke, in three runs. The flag was added so that a full pool alone moves nobody |
| End the other front's request when the first replies | An independent test broke 4 of 4 sessions on slow links: the immediate refusal overtook the relay's answer. With that request left to finish, none broke in three runs |
| Double the time at every move | A resume tried five fronts in its 60 s. With eight fronts, of which only the last led to relays, 6 of 6 sessions broke |
| Try all fronts before doubling, in the order of preference | 6 of 24 broke, all on slow links with three blocked fronts. Concurrent replies undid moves and reordered the fronts |
| Move to the front untried for longest, and let no earlier request undo that | 0 of 24 broke, in four runs |

**Cost.** While a broker is unreachable and the pool is full, waiting clients connect to further fronts. By calculation, a resume with a round trip above 0.8 s can then lose its slot at a blocked one.
A move takes about 3 s on a fast link and 5.5 s at a round trip of 0.7 s, so ten fronts fill the 60 s there.

**Test.** `TestOnlyRefusalsOfAPartitionedNodeMoveAClient`, `TestLastingSealedRefusalsMoveAClientToTheNextFront`, `TestSealedRefusalsCostOneBlockedFrontPerMove`,
`TestSilentFrontDelaysAMoveByOneStagger`, `TestMoveSucceedsAlthoughARefusalOvertakesTheReply`, `TestResumeTriesEveryFrontInAPartition`,
`TestRecoveryWithoutAnAnswerRestartsTheScheduleOfMoves`, `TestMoveAfterALateReplyGoesToAnUntriedFront`, `TestReplyToAnEarlierRequestDoesNotUndoAMove`.

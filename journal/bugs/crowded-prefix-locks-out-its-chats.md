# Open: a prefix that is short of floors gets no carrier for a chat

**Found by** an independent tester of [the fix for crowded prefixes](crowded-prefix-takes-the-floors.md), which protects only other prefixes and the carriers that are already open.

**Symptom.** 28 users of one /24 downloaded through the only front, with `max_mbit = 0.12`. Two further users of that /24 only chatted, and lost their relay 20 s after the others.

| | The two late chats | The 28 sessions |
|---|---|---|
| Now | Both broke (2 of 2 runs) | 9 and 10 broke |
| Now, with 8 downloads | Waited up to 1.5 s | None broke |
| 0.4.0, one run | Waited 56 and 59 s | 27 broke |

**Cause.** The front closes the starved carriers, but they keep their debts and have the lowest priority. While the remaining transfers fill the rate, those debts are never repaid, and renew the prefix's `floorShortageTime` at each tick.
`Admit` then refuses the whole prefix, although an admitted chat would go before its busy carriers.

**Not tried.** Leaving closed flows out of the shortage. By reading, a starved transfer would then reopen with new credit every few seconds, and its closed flows would fill the prefix's slots.
Admitting a flow without credit while its prefix is short may avoid both.

**Test.** `TestSparseFlowJoinsAPrefixThatIsShortOfFloors` is expected to fail.

# The bound on enumeration broke the sessions of a NAT

**Found by** an independent tester of [that bound](../prefix-bounds.md).

**Symptom.** On real processes, without the standby:

| Case | Before the bound | With it | Now |
|---|---|---|---|
| 120 users of one prefix, 170 relays, the 35 busiest killed | None broke | 56 broke beside 467 free slots | None broke |
| 190 users of one prefix, 200 relays, 60 killed at random | All served | 113 served beside 616 free slots; 13 of them broke | All served |
| 70 relays in one /24, six prefixes of 14 users | All served | Three prefixes got 8 matches each | All served |

336 users of twelve prefixes in a full pool of 136 relays lost nothing with the bound.

**Cause.** A quarter of a small group is less than one NAT needs, and its budget of an eighth lasts seconds. A resume was confined like a new session. Subsets are drawn over the relays' prefixes, so one could be empty.

**Fix.** A subset is a bound only in a group of `min_bounded_relays`, 4,096, whose quarter has as many slots. In a smaller group it is searched first, and then the rest. A prefix that releases its matches still learns no more than before.

| Option | Why not |
|---|---|
| No bound for resumes | Any session has resume tickets, so it bounds nothing |
| A subset of half for resumes | Not built. One prefix learns five eighths, a NAT fills that too, and it can still be empty |
| No subset in a small group | A single client would list the relays with TCP, one match at a time |

**Cost.** A prefix that holds matches again learns all of a group under 4,096 relays. A NAT's users fill the relays of their subset while others are idle.
The longest stall in the second case was 12, 5, 6 and 8 s, against 2, 7, 7 and 5 s before the bound, on an overloaded host.

**Test.** `TestOnePrefixGetsEverySlotOfASmallGroup`, `TestRelaysOfOnePrefixServeEveryClientPrefix` and `TestNewSessionsOfOnePrefixCanUseEverySlot`, which the bound had replaced.

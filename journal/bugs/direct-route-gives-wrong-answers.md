# A direct route reached the wrong host, and mislabelled replies

**Found by** an independent tester of direct routes. Each case repeated in 3 of 3 runs.

| Symptom | Cause | Test |
|---|---|---|
| With two names of one address, 10 of 20 UDP replies came from the other name | One socket, and a table by address | `TestRepliesKeepTheirNameWhenNamesShareAnAddress` |
| 60 s after a name with a TTL of 2 s had moved, datagrams still went to the old, silent server | A flow resolved each name once | `TestFlowFollowsANameThatHasMoved` |
| One unanswered lookup stopped a socket for 10 s; 329 of 750 datagrams arrived | The only writer made the lookup | `TestSlowNameDelaysOnlyItsOwnDatagrams` |
| `missing.bank.ir.` reached the wildcard host of the search domain | The name lost its final dot | `TestDirectLookupAsksOnlyForTheRootedName` |
| A label with an outer hyphen was "not found" | Go's resolver refuses it | `TestDirectRouteResolvesTheNamesThatTheExitDoes` |

**Fix.** Direct routes use [the exit's code](../shared-egress.md) for lookups, dials and flows.

**Cost.** Concurrent dials of one name no longer share their queries. A direct flow sends no broadcast.

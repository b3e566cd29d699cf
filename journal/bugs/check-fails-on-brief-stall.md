# `pathfrost check` failed a healthy cluster on a loaded host

**Found by** a run of `TestStatusAndCheckReportAStoppedNode` at a load average of 375.

**Symptom.** The check "client route" failed with `status 502: ""`, while every other route passed.

**Cause.** The empty body is the front's own, and its log showed no broker down. A front gives up a client's request with 502 when its
broker misses a PING by 400 ms and another is responsive; the client repeats the request. The check took one such reply among 30 for a fault.
The stall itself is inferred, because fronts do not log it.

**Fix.** One or two such replies on the client route give a warning with their count, and a third fails the check. The check
"repeated offers" passes over two before it has selected its broker. The relay route, which the front repeats itself, tolerates none.

**Test.** `TestClientRouteChecksTolerateABriefStallOfABroker`.

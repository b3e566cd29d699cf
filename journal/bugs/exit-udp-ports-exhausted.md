# Users' UDP flows took the ports that the resolver needs

**Found by** an independent test of the bridge.

**Symptom.** With as many flows as ephemeral ports, every connection by name failed at once with "timeout", at a load of 37%. A lack of
descriptors was reported as an unreachable host.

**Cause.** Nothing counted UDP ports. A lookup also kept its sockets for up to 20 s after its streams were cancelled. The errors of a host
without ports or descriptors were taken for a timeout or a missing route.

**Fix.** Flows and lookups are counted against the port range, with a fair share for each session and a reserve for lookups. A lookup ends
with its last waiter. Those errors are reported as a limit.

**Cost.** A bridge holds flows for at most 90% of its port range, about 25,000 by default.

**Test.** `TestFlowsLeavePortsForLookups`, `TestLookupEndsWithItsLastWaiter`, `TestLackOfDescriptorsIsReportedAsLimit`.

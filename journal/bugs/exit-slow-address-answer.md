# A slow A answer made the exit fail a site that works

**Found by** an independent test of the bridge.

**Symptom.** A name had A and AAAA records, and only IPv4 worked from the exit, as with an upstream proxy without IPv6. If the A answer came
over 500 ms after the AAAA answer, the dial failed, 6 times of 6. Retries failed too, since the cancelled A query was never cached.

**Cause.** The fix for unanswered AAAA queries cancelled whichever query was slower, once the exit had a route to an address of the other.
A route does not show that an address works, or that the policy allows it.

**Fix.** A dial always waits for the A answer. It starts without the AAAA answer only if it has an IPv4 address that is allowed and has a
route. That query runs on, and its addresses join the race. A refusal over IPv4 ends the dial without waiting for them: otherwise every
closed port of a name whose AAAA queries are dropped would take the resolver's whole timeout.

**Cost.** A name whose A queries are dropped connects over IPv6 only after their timeout, as in 0.2.0.

**Test.** `TestDialUsesTheSlowerAnswer`.

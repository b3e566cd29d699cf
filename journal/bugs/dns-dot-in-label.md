# Tunneled DNS did not answer for a label with a dot

**Found by** an independent test of `--tun`.

**Symptom.** A query for `room 2\.1._ipp._tcp.example` timed out. It resolved directly.

**Cause.** Package `dnsmessage` refuses such a name, and a lookup's destination carries the name as text.

**Fix.** The client picks a byte that the name lacks, and exchanges it with the dot in every label before parsing. The destination names that byte: `dns/TYPE,SUBSTITUTE/NAME`.
The exit makes the same exchange in its query and in the response, and the client in its own response. The deny list also takes such a dot for a separator.

**Rejected.**

- Backslash escapes: an older exit takes a backslash literally, and would answer for another name.
- A fixed substitute: names that contain it would stop working.

**Cost.** The exit does not cache these names. An older bridge refuses the destination, so the query gets no answer, as before.
A response is a server failure if a name in its answers contains the substitute, or has a dot in a label while the question has none.

**Test.** `TestQueryMayHaveADotInALabel`, `TestDotInALabelReachesTheNameServerAndTheApplication`, `TestDotInALabelBypassesNoPolicyAndSharesNoCacheEntry` and `FuzzExitAsksForTheApplicationsName`.

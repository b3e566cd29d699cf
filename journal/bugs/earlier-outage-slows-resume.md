# An earlier outage slowed the resume after the next one

**Found by** an independent test that checked clients' histories under faults.

**Symptom.** 24 clients with a one-way delay of 200 ms had an outage of 16 to 21 s, at least 30 s online, and an outage of 54 s.
The streams of 2 to 4 clients were reset beside a nearly empty pool. Without the first outage none was.

**Cause.** The round trip to the STUN servers is the duration of a transaction, retransmissions included. The classification that a
failed gathering starts spanned the end of the first outage, and its two transactions set the round trip to as much as 5 s. Taking
the lesser of two samples did not help, because both spanned the outage. A client with two matches sends no further request, so the
value stayed. In the second outage a gathering took 15 s and sent its last request at 7.75 s, so it could miss the link's return by 7 s.

**Fix.** When a response raises the round trip enough to extend the timeout of a gathering, `Run` queries that server once more.
That transaction starts after the outage, and can only lower the value. All timeouts that depend on the round trip follow.
A transaction ID for each retransmission and a limit of 1 s on their interval were rejected, because Chromium has neither.
The script that showed the bug now passes with seeds 1 and 2.

**Cost.** One more STUN transaction, from a new socket, for each increase to a round trip above 0.67 s.

**A second case.** If the link failed again before that transaction ended, the high value stayed until a later response. A second test gave 176
clients, in four runs, an outage of 18.5 s, under 4 s online, and an outage of 54 or 55.5 s. 21 of them gathered for 15 s, and the streams of 2 were
reset. With 6.5 s online, none of 88 was reset.
That transaction now gets twice the round trip, and without a response the previous value applies again. This was checked in the virtual network only.

The test of a long round trip failed 4 of 8,000 runs, when the virtual host reused a closed socket's port. With a port for each socket it passed 8,000 of 8,000.

**Test.** `TestOutageDoesNotInflateTheRoundTrip` and `TestLongRoundTripIsMeasuredAgainOnceAndKept` in `internal/nat/discovery`.
`TestOutageDuringTheSecondMeasurementDoesNotExtendGatherings` covers the second case.

# A paused client kept its dead paths and relays

**Found by** an independent test of request histories, and the outage matrix.

**Symptom.** A client that was paused for 38-42 s while its relays left sent no offer for 25 s, and its session broke. With that fixed, a pause of 55
s still broke 2 of 10 clients: they waited 6 s before their first offer.

**Cause.** Acknowledgements that had waited in the socket were taken as round trips of 42 s, so no path became suspect. Other packets that had waited,
such as a relay's last report, counted as proof that the relay was live and its bridge silent.

**Fix.** Since 0.3.0 a sample over 6 s is ignored, and a path is suspect after 6 s of silence whatever its round trip. The policy now notices a pause
by its missed deadline, and takes no packet of the next 200 ms as a sign of life. None of 10 clients then broke after 55 s, in one run.

**Test.** `TestFrozenRelayDoesNotDelayTheNextDetection`, `TestPacketsThatWaitedThroughAPauseDoNotVouchForARelay`.

# The lab's target `active` missed the relays of idle clients

**Found by** a developer of the client's policy: `regression/client-idle-replacement` failed 1 of 4 runs on a busy host, with `relays.lost` 0.

**Cause.** A relay was active while it had a tenth of a client's decaying count of UDP bytes. That total has a floor, so the share fell below a tenth about 7.5 s after the last packet.
An idle session probes every 10 s, and the scenario's three clients start together. A kill in the last quarter of that interval selected nothing.
ac8013b6 fails in the same way with the kill at 24 s instead of 22 s.

**Fix.** The target compares only the counts of relays, without a floor, and forgets a relay after 15 s of silence. The scenario and its limits are unchanged.
With the kill at 17, 19, 21 and 24 s it lost three relays each time, at 604 to 753 bytes a second.

**Left.** On saturated cores the scenario comes near its limit of 795. ac8013b6 gave 534 to 824 in seven such runs.

**Test.** `TestRelayOfAnIdleClientKeepsItsShareBetweenProbes`.

# Abandoned dials blocked all connections behind TUN

**Found by** independent testers of public reports and of direct routes.

**Symptom.** A torrent client dialed 30 dead peers a second, with a timeout of 15 s. After an outage of 25 or 40 s, every other connection was refused and every lookup timed out for 20 s (4 of 4).
While the tunnel was blocked and programs retried 25 times a second, 6 of about 40 direct connections timed out (3 of 3).

**Cause.** A socket that is closed during its handshake sends nothing, so its dial waited up to 75 s. Those dials filled the 1,024 pending handshakes, which direct routes shared, and then the session's streams.

**Fix.** A dial lasts as long as its SYN is repeated: 4 s after the last one, or 2.25 times the last interval and 1 s if that is longer. It ends without a reset, so a later SYN starts another.
Tunnel dials have a limit of their own, 256 below that of all handshakes.

**Options.** A timeout of the dial's age would keep a socket that was closed after 15 s for 26 s, which 30 a second and 200 peers bring near the stream limit.
A reset beyond the limit would fail connections that a repeated SYN gets through.

**Test.** `TestDialLastsAsLongAsItsSYNIsRepeated`, `TestWaitingTunnelDialsLeaveRoomForDirectRoutes`.

**Cost.** A goroutine for each pending handshake. If the device loses repeated SYNs, a slow dial starts again.

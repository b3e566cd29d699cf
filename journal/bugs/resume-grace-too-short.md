# Partly open: an outage of just under a minute can break sessions

**Found by** the outage matrix of an independent test of the session layer.

**Symptom.** With a round trip of 340 ms and 2% loss, an outage or pause of 59.9 s broke 2 of 14 sessions, and one of 59 s sometimes did.

**Cause.** The rendezvous after an outage takes 2-4 s on such a link, and both ends waited only 2 s beyond the window. The client must report a break within
65 s, and the other 3 s were reserved for detecting the outage, which usually takes 0.5 s.

**Fix.** Each end measures its detection delay instead of assuming it. The bridge waits until 64.5 s after the first overdue reply.
The outage began after the client sent its last acknowledged
packet, so it waits until 64.5 s after that, or up to 10 s more if it was idle, and never less than before. After a pause the deadline also applies while the
old paths are not yet suspect. With the fix, only throttled sessions still break. In outages that did not end in time, busy clients reported after 63.8-64.2 s and idle ones after
67-70 s (one run each, host CPU 44-72%).

**Rejected.** A constant 4.5 s at the client exceeds the 65 s whenever detection takes over 0.5 s, as with a cut uplink. So does waiting longer once a broker or a
new relay has answered, where UDP or large packets are blocked. A constant 4.5 s at the bridge reset an idle session's destination after
90.8 s in the simulator, against 90 s, with a cut downlink and a round trip of 700 ms. It was a wrong guess that no longer wait fits.

**Cost.** A break is reported up to 2.5 s later.

**Still open** if a reconnection needs more than the grace, which the 65 s bound. The open test reconnects after 65 s, and until then its client sees what it would in an endless outage,
so no deadline can pass both it and the test of the report. Two causes have their own fixes: [a dial in TCP's backoff](stalled-dial-outlasts-resume-window.md)
and [an idle client's late report](idle-client-reports-late.md).

**A client with traffic reported late** if it needed over 3 s to detect the outage, because the grace was at least 2 s. With two paths and 5% loss, the latest of 150 simulated
reports came after 65.7 s at a round trip of 170 ms, 67.6 s at 700 ms and 70.7 s at 1.4 s. We tried to count from the last path's first overdue reply instead.
The reports below are of a chat with a message every 3 s and no loss. The 200 sessions had 2% loss, an outage of 55-60 s and a rendezvous of eight round trips.

| The client waits at least | Latest report at 340 ms; 700 ms | Sessions that resumed |
|---|---|---|
| 62 s after the last path is suspect (kept at first) | 66.0; 66.8 s | 200; 158 |
| 62 s after it is late | 65.3; 65.5 s | 199; 120 |
| 60 s after it is late | 64.5; 64.5 s | 190; 95 |

Both break connections to report a break 2 s sooner, so we kept neither. A client knows an outage's start only to within a probe interval and two round trips.
Once those exceed 5 s, no deadline is both 60 s after the latest start and 65 s after the earliest. Below that, only more probes in every chat would help.

**That choice broke a promise to keep sessions that had no promise,** and was reversed. The client now breaks at the later of two times: 64.5 s after the earliest
possible start of the outage, and 60 s after the latest, which is when its last path missed a reply. Suspicion no longer enters into it. Two further changes keep most of the grace:

- For 5 s after stream data the client asks for an acknowledgement at least every 2.5 s, and more often on a long round trip. A thin download had one only every 10 s.
- A message that follows an idle period counts from when it was sent, not from the last idle probe.

The cells are the earliest and latest break of 150 outages, in seconds after the cut. They have one or two relays, with or without a standby, 5% loss, and a cut of either direction or both.

| Round trip | Chat every 0.2 s | Chat every 4.5 s | Download at 500 B/s |
|---|---|---|---|
| 170 ms | 64.2-64.5 | 61.9-64.5 | 61.8-64.5 |
| 700 ms | 63.1-64.5 | 62.2-64.5 | 61.8-64.5 |
| 1 s | 63.6-64.5 | 62.1-64.6 | 61.9-64.5 |
| 1.4 s | 62.1-65.6 | 61.8-66.1 | 61.1-67.2 |

At 1.4 s, a probe and three paths in turn take four round trips, which is more than the 5 s between the two promises. The 60 s then win, and docs/reliability.md states that limit.
The price is up to 2 s of grace for a sparse chat whose outage lasts almost the whole minute.

**Tests.** `TestOutageOfJustUnderAMinuteLeavesTimeToReconnect`, with `TestClientWaitsUntilJustBeforeItsReportDeadline`, `TestClientWithTrafficBreaksAfter60To65Seconds`,
`TestBusyClientOnASlowLinkReportsWithin65Seconds` and `TestIdleServerOnASlowLinkReportsWithin90Seconds` for the deadlines.
`TestSlowRendezvousAfterAnOutageOfJustUnderAMinute` is expected to fail.

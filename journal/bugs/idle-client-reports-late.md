# An idle client reported a break after more than 75 s

**Found by** the simulator, during the fix for [outages of just under a minute](resume-grace-too-short.md).

**Symptom.** At a round trip of 1.4 s, 8 of 18 idle applications in the lab were reset after more than the promised 75 s, at most 77.4 s. With 5% loss the simulator reached 89 s.

| Cause | Fix |
|---|---|
| Detection takes the probe interval of 10 s and about six round trips | Above a round trip of 417 ms the client shortens the interval, to 2.5 s at least |
| A spare was probed only after the first path had become suspect | Above a round trip of 250 ms it is probed once that path is late. On faster links that added 15 B/s in `client-idle-replacement`, for no gain |
| Any packet of the bridge postponed the probe, although it does not show that the uplink works | The longest interval counts from the last acknowledgement |

The 18 applications are now reset after 68.7-74.1 s (load average 100 on 32 cores). The latest of 18,000 simulated reports came after 74.7 s,
with round trips of 170 ms to 2 s, one to four paths, up to 5% loss, and either or both directions cut.

**Rejected.** An end that probes as soon as its peer repeats a probe resets the destination up to 10 s sooner, but adds 20 B/s at 15% loss and 68 B/s at a jitter of 1.5 s.
Without it the bridge exceeded its 90 s in one setting: 90.2 s at a round trip of 2 s, with four paths and 5% loss. It was 95.8 s before.

**Cost.** On a slow link an idle session has those seconds less to resume, and never under 62. It also sends more; these are simulated IP bytes per second with two paths:

| Link | Before | After |
|---|---|---|
| Round trip of 170 or 340 ms | 34 | 34 |
| 700 ms; 1.4 s | 33; 31 | 37; 53 |
| 15% loss | 78 | 79 |
| Jitter of 1.5 s | 72 | 128 |

**Test.** `TestIdleClientOnASlowLinkReportsWithin75Seconds`, `TestServerProbeDoesNotPostponeTheReportOfACutUplink`.

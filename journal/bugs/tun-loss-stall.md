# Behind the TUN device, a short loss stalled a download for minutes

**Found by** an independent test of the clients.

**Symptom.** On a host with `tcp_timestamps=0`, a firewall that dropped input for 0.3 s stalled 5 of 16 downloads, some for over 210 s.

**Cause.** After a timeout, the first acknowledgement makes gVisor's RACK enter fast recovery, which counts the lost segments as in flight. It thus resends two segments for each timeout. Without timestamps these give no round-trip sample, so the timeout keeps doubling.

**Fix.** RACK is off. Slow start resends the window after one timeout.

A second test showed that this alone made sustained loss inside the host stall downloads for 30 s or more, because the timeout still doubled. It now stays between 50 and 500 ms,
with enough retries for 30 minutes. We had first rejected a lower maximum in the wrong belief that gVisor also ends a connection after that time.

Transfers of up to 1.5 MB that took over 45 s or were silent for 30 s, of 80 at 10% loss in each direction, at load averages of 80 to 220 on 32 cores:

| RACK | Timeout | With timestamps | Without |
|---|---|---|---|
| Off | 200 ms to 120 s | 3 | 19 |
| Off | 200 ms to 1 s | 0 | 3 |
| Off | 50 ms to 1 s | 0 | 2 |
| Off | 50 to 500 ms | 0 | 0 |
| On | 200 ms to 1 s | 0 | 0 |

RACK was the fastest under such loss, but still fails to resend a lost window after one timeout.

**Cost.** gVisor probes a closed window at the same timeout, so a paused download costs two probes a second inside the host. With 200 of them the client took 13% of a core instead of 1%, at a load average of 85.
There is no tail loss probe.

**Test.** `TestLostWindowIsResentAfterOneTimeout`, `TestRepeatedLossNeitherDelaysNorEndsRetransmissions`.

# One reply permitted a flood of datagrams

**Found by** a review of the known limits.

**Symptom.** An ordinary client sent 79 Mbit/s through its SOCKS5 proxy to a port that had replied once, and 71 arrived. Only `session_max_mbit`, 500 by default, limited it, for each session.

**Cause.** A reply lifted every limit of the exit for 30 s.

**Fix.** [A credit for each reply, and two rates for each client prefix and destination network](../prefix-bounds.md). The port now gets 16.2 Mbit/s. One that acknowledges every tenth datagram got 77.4, 75.3 and 77.2, against 77.2, 72.0 and 77.4 before, in alternating runs.

**Cost.** A one-way stream over 16 Mbit/s loses the excess, as in `iperf3 -u`. So does UDP over 200 Mbit/s from one prefix to one network.

**Test.** `TestOneReplyDoesNotPermitAFlood`, `TestAnsweredDatagramsAreLimitedByPrefix`.

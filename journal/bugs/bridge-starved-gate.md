# A starved bridge's gate cannot tell resuming clients from others

**Found by** a fault test of a bridge that is short of CPU.

**Symptom.** At 2 to 5% of a core with 120 sessions, 2 to 6 streams broke in some runs of [bridge-overload.md](../bridge-overload.md). Three
further runs of `starved-bridge` with 120 clients at 2 to 3% broke none, but on a host so busy that two of them opened under half of their
streams.

**Cause.** A starved node admits only a few connections a second, in the order of their arrival. Whether one resumes a session shows only
after the TLS handshake, which is the cost that the gate limits.

**Fix.** None. Removing the gate broke up to 43 streams in an earlier trial. Admitting more for each session without a path helps, and is in
place. A fix needs a mark of the broker's in the relay's first packet, which a browser cannot send except in the server name, where a censor
would see it.

The brokers can tell the two apart, and refuse new clients once the node reports an overload. A starved node took up to 25 s to declare one, and
over 200 matches of new clients reached the gate meanwhile. Three changes were therefore tried, with one bridge at 2% of a core for 85 s, 40
clients with sessions, 80 new ones, and 40% of the relays in use killed every 15 s. All ran on three cores, with 14 to 26% of packets late.

| Change | Seed | Matches of new clients | Stall p90; longest, s |
|---|---|---|---|
| None | 1, 2 | 125, 87 | 13, 23; 28, 50 |
| Report an overload as soon as the node is short of CPU | 1 | 0 | 14; 28 |
| Report one while the gate delays connections | 1, 2 | 38, 0 | 23, 16; 42, 44 |
| Widen the gate for sessions whose paths are all suspect | 1 | 0 | 43; 59 |

None was kept. No run broke a stream, and no change shortened the stalls beyond the spread between runs. The last row reports no earlier than
the first, so the fall in matches may be chance too.

**Closed as a limit.** The 120 handshakes take 180 ms, and a node with 3% of a core has 120 ms in the 4 s for which a relay waits. So no order of arrival can serve the last one.
A resume no longer needs that handshake. The standby arrives on the front's standing link, and after 1.5 s a relay dials a second bridge, which forwards on its own.
Only a deployment with one bridge and no standby has the gate as its only route.

**Test.** `TestResumingClientPassesTheGateBehindOthers` resumes a session on both routes, behind 120 connections at the gate.

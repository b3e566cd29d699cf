# SCTP settings

## Problem
With pion's least retransmission timeout of 1 s, a healthy path with 1% loss was silent for over a second 26 times in 34 minutes, against
once with a Chromium sender. The session cannot tell that from a lost relay. Congestion control itself was not to be changed.

## Retransmission timeout
The first choice was a fixed 400 ms, which looked right at a round trip of 130 ms and was badly wrong on long paths. A single packet is
acknowledged 200 ms late. Once the estimated variance is small, the timer fires first, the window falls to one packet, and slow start ends
early from then on.

Ten transfers of 232 kB with one small message between them, lossless, in virtual time, two runs each:

| Round trip | Fixed 400 ms | ICE round trip + 300 ms |
|---|---|---|
| 100 ms | 1.2 s, 1.2 s | 1.2 s, 1.2 s |
| 400 ms | 48.4 s, 47.4 s | 5.2 s, 4.8 s |

The second is in use, with a regression test. The largest timeout is 3 s, so a path that recovers does not wait out a long backoff. The
effect on the number of long gaps at 1% loss was not measured again.

## Blocking writes
Pion grows the window only while data is pending, and blocking writes keep at most one message pending, so they were suspected of
limiting goodput. They were compared in virtual time: 10 MB, a round trip of 130 ms, a 100 ms queue, 5 and 20 Mbit/s, three message sizes
and three limits on outstanding bytes. Sixteen of the 18 cases were within 5%. The other two favoured non-blocking writes, both at
20 Mbit/s after a queue overflow: 4.6 against 9.7 Mbit/s with 1,160-byte messages, and 11.8 against 14.8 with 4,640. The session sends
larger messages at that rate. Blocking stays, since it bounds a relay's memory for any message size. A least timeout of 1 s was no faster
overall.

What mattered was whether slow start overflowed the queue. With 130 kB outstanding nothing was dropped and 5 Mbit/s gave 4.5. With
170 kB, about 17 packets were dropped and it gave 3.6 to 3.9. That limit belongs to the session's scheduler.

## Wire bytes
Headers cost 8.0% and acknowledgements 4.0%. These ways below 1.12 were rejected without being built:

| Option | Calculated gain | Why not |
|---|---|---|
| Packets of 1,400 bytes | 1.4% | Native relays only; no longer Chromium's packet size; fails on paths with a small MTU |
| Acknowledge every fourth packet | 2.0% | Against RFC 9260, and slows the sender's window growth |
| ChaCha20, which has no explicit nonce | 1.0% | Not what Chromium selects on this hardware |

Interleaving is off, which saves 4 bytes a packet. Messages that are multiples of 1,160 bytes leave no half-empty packets: 1.123 against
1.138 for 4,096 bytes with a native relay.

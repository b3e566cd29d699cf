# A slow or lossy bridge breaks no stream

## A delay of 2 s each way
One of two bridges got that delay, with no loss, and all its chats broke. Relays closed their WebSocket after a late pong and dialed the other bridge. That one needed
8 s for a forwarding link, against a timeout of 5 s, and a relay needed 12 s to dial back, against 10 s. A study had saved the chats by doubling either timeout, with stalls of 24-28 s.

| Change | Purpose |
|---|---|
| Each bridge keeps a link to every other | The replacement route exists before the fault |
| A relay retains the silent WebSocket until its replacement reaches an owner | A route back if the bridges cannot reach each other |
| Handshake timeouts follow the round trip, up to four times their old value | New links and dials to a slow bridge |

They were measured only together: no chat broke on three seeds, with stalls of 9, 15 and 18 s. What remains is TCP's slow start from one segment at a round trip of 4 s.

Two attempts failed:
- **Retaining every silent WebSocket for 30 s.** A congested bridge would keep sending its stale backlog there, so retention now ends at the first large datagram, and never applies to a redial of the same node.
- **Doubling a relay's dial timeout after a failure.** A relay with no route to any bridge then paused after 60 s instead of 30, and cost clients their attempts. Only the check that ends the pause gets longer,
  and its duration sets the next timeout.

## Random loss of 10%
Overload control took the loss for congestion, and cut the share until downloads got no byte for 45-93 s. Ignoring loss altogether gave 3.6 s in a study, but a policer shows only as loss.

| Rule for undoing a cut | Random loss: longest wait; slowest page | `bridge-congested-link`: longest wait |
|---|---|---|
| None | 45 s; 95 s | 5.9, 5.2, 5.3 s |
| Loss lasts 5 s while the link delivers under 60% of its earlier rate | 10.8, 3.4, 3.7 s; 14, 18, 14 s | 11.8, 16.9, 12.9 s |
| And it does not fall by 30%, is under 25%, and no queue shows | 3.4, 3.3, 3.0 s; 18, 20, 15 s | 7.3, 5.1, 4.8 s, beside 4.5, 3.6, 4.6 s of the old version |

I had assumed that a congested link loses nothing once it is underused. But the measure is retransmissions, and those of a backlog went on for 5 s: 88, 100, 55, 25, 15
and 4% in successive seconds. The first rule therefore lifted the limit every 6 s. Random loss stayed at about 9%.

The longer `congested-bridge` gave longest waits of 10.6 and 3.2 s, beside 5.0 and 5.0 s of the old version, with 11-28% of packets late. Those runs are too disturbed to
show whether it is as good as before, and the new version had other changes too.

## Outages of 60 s
With the fronts blocked, a client's outage of 35 s ended its carriers for good. ICE gave up after 25 s, a page after 15 s, and the ingress 10 s after the owner closed the path.
All now wait 65 s, as they did for paced carriers, and the eviction that those had applies to all. No slot lease was needed. An ingress still waits only 10 s after a
refusal, because [a longer wait there](bugs/outage-during-owner-pause-loses-slot.md) delays a client whose flow is dead.

Chats survived 35 s on three seeds, and 52 s through native and Chromium relays, open or not. In `bench/matching/vanished-clients-full-pool.yaml`, waiting users got the slots
of vanished ones after 28.8 s at the median, as before, and after 35.6 s at worst instead of 31.0 s (one run each, host CPU 51%). Spares cannot use such a slot for the further 35 s.

The longer wait exposed a bug. After a bridge's outage of 50 s, its retransmission reached the relay while the relay's own was still backed off. The relay took those 50 s for
the round trip, and did not ping for 10 s; 8 of 12 chats broke. The ingress's close had hidden that. A reply that comes after the pong timeout is no longer a sample.

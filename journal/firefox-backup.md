# A backup connection for Firefox relays

## Problem

A carrier must last through an outage of 60 s, since a client whose fronts are blocked cannot replace it. Native and Chromium relays did that. With a Firefox relay in
`regression/outage-without-fronts`, the carrier ended 30 s into the outage and the chat broke.

Firefox's ICE library arms a timer of 30 s at each answered consent check (`ice_component.c`). When it fires, the component stops sending, rejects every check, and has no way back but a restart.
A page cannot set that timer.

## Options

The trials used Firefox ESR 153 behind a port-restricted router, one run each.

| Option | Result |
|---|---|
| Add the client's candidate again, as for Chromium | The failed component sends no checks; that was the state before |
| Leave an ICE restart pending, with its port and credentials sent in advance, and commit it after the failure | The data channel closed with the failure, at 30.3 s |
| Commit that restart 15 s after `disconnected`, before the failure | ICE no longer failed. But packets still take the old component, and the first refused write fails DTLS: the channel closed at 31.1 s, and at 35.2 s on a channel that the page did not use |
| Keep consent alive with a second connection in the page | Not built. Only a pair of higher priority replaces the nominated one, so the client could never return |
| A second peer connection that answers the same offer, without candidates | Firefox failed it after 5 s |
| **A second peer connection that makes an offer and leaves it unanswered** | It stays idle. Chats resumed 0.3 s after those on native and Chromium relays, after an outage of 52 s |

The first guess was that an ICE restart would do, because Firefox's DTLS layer has code for an ICE layer that fails and recovers. Its data channels do not survive that.

The backup needs new DTLS and SCTP handshakes, but no broker, front or STUN server. The client's two ICE connections never overlap: it knows when it last answered a check, and so when Firefox's timer has fired.
A check that waited in the socket of a paused client does not count, since its answer comes too late.

## Cost and limits

A Firefox relay opens one more socket and sends one more round of STUN requests for each match. Its `hop` messages grow by about 90 bytes. A client of 0.3.2 ignores them, and the relay then holds the slot for 41 s more, as a stalled one that an offer can evict.

The message has ports and no addresses. It therefore shows nothing of the volunteer's network, and a relay cannot point a client's checks at a third host.

The backup's mapping in the volunteer's router is not refreshed. A router that preserves ports makes the same one again. Renewing the backup every 20 s would cover the others, at three STUN rounds a minute for each match, and was not built.

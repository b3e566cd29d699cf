# Offers inside a session

**Problem.** A client got relays only through a front. With every front blocked, a connected client lost one relay after the other, and its session broke at the
second loss, although its owner could reach the brokers all the time.

## How a request travels

| Option | Result |
|---|---|
| A stream with a special destination, as DNS lookups use | Not built. Streams count for the idle timeout, for scarcity and for a drain, so each offer would look like use. An old bridge would try to dial the destination |
| **Control messages** | Chosen. They go before stream data, and an old peer ignores them. Since an old owner would stay silent, a new one announces the feature |
| From the bridge to the broker's HTTP listener | Not built. It is cleartext and trusts addresses, and bridges are on other networks |
| Frames on the feedback link | Not built. Only a node's newest process holds that link, and old processes keep sessions for hours. It has no cancellation |
| **HTTP/2 on a link of its own** | Chosen. The library multiplexes, cancels and limits streams, and PINGs find a paused broker |

One failure: `http2.ConfigureServer` copies `ReadTimeout` into an unset idle timeout, so each link closed after 15 s without a request. The lab
scenarios passed nevertheless, because the bridge dialed again. A test on the virtual clock that waited 20 s found it.

## Whom it is charged to

| Option | Result |
|---|---|
| The bridge's address | All its users would share one prefix's 256 relays |
| The session alone | Each further session would be worth 48 more relays, and one match can create two sessions, whose offers give further matches |
| A ticket that names the first session of such a chain | Each request through a front would start a new chain |
| **The session, and the prefix in its [source tag](source-tags.md)** | Chosen. The route adds nothing to what a prefix could learn through a front |

A tag is renewed through the session for as long as that lasts. So a censor who once had an address in a prefix keeps that prefix's budget while it keeps a session.
An expiry would cut off exactly the users whose fronts stay blocked, so there is none.

## Which transport goes first

The lab had 16 chats on links of 20 to 80 ms, relays with a half-life of 100 s, and both fronts blocked after 10 s. The host's CPU was at 66%.

| Offer for a spare | Count | Median time to the answer | Longest |
|---|---|---|---|
| Through a front, before the block | 16 | 0.43 s | 0.67 s |
| A client's first one after the block, which waits 1 s for the fronts | 16 | 1.44 s | 1.62 s |
| Later ones, on both transports at once | 40 | 0.44 s | 1.46 s |

The session is no faster than a front, so putting it first would gain 1 s once for each block, for a spare that no user waits for. It would hide a block until
a resume needs a front, and keep the source tag from following a user to another network. So the fronts go first, and nothing changes while they work.

An answered offer no longer proves that a front works. The check before an idle client releases its last relay therefore uses only the fronts.

## Figures

That scenario ran for 230 s on three seeds, with the standby off, both versions side by side, and the host's CPU at 57 to 66%.

| Version | Broken chats of 16 | Stall p99 | Samples | Slots per session |
|---|---|---|---|---|
| 5081176 | 11, 11, 15 | infinite | 25, 29, 29 | 1.03, 1.21, 0.86 |
| Offers inside the session | 0, 0, 0 | 0.43, 0.48, 0.79 s | 42, 36, 58 | 1.98, 1.99, 1.98 |

A client that holds one match, or loses all of them at once, still needs a front.

# Code review

This review was made by a model, and covered the code apart from the lab, the operator's tools and part of the page. It looked for
lost data, leaked addresses, and ways for one party to exhaust another. Each fault below was first shown by a failing test.
The late reader and the FIN on a killed dial came from the promise check.

## Faults fixed

| Fault | Evidence before the fix | Fix |
|---|---|---|
| One client could reset every stream on a bridge. One byte allocates an 8 KiB block, and the next session to allocate paid for the shortage. By calculation, 24 sessions and 2 MB of frames spend the default 1.5 GiB | 4 sessions spent a 64 MiB budget; another session lost its stream and could open none | Memory is counted per session. Large sessions are refused first, and the bridge breaks the largest |
| A stream with a FIN in each direction lost acknowledged bytes if its session ended and its reader was over 5 s late | Its context ended with the session | It waits 5 minutes, unless buffers are short |
| A process killed between the TCP handshake and `SO_LINGER` sent a FIN | A destination read 0 bytes and a clean end | The option is set before `connect` and on the listener |
| Silent connections to a link port blocked new links, so a seized node could block its own revocation | 1,100 connections made a publication time out | The bridge's eviction moved to `internal/pending` and serves both; it prefers the flooding prefix |
| One member could open any number of links | 300 of 300 were accepted | 128 per peer |
| One host with idle connections locked everyone out of a front or probe | A connection from another prefix was reset | A full server replaces a connection of a prefix that holds over 1/64 |
| A seized bridge could flush the brokers' reputations, under their one mutex | 40,000 records at one instant | 4,096 confirmations a second per bridge |
| ICE sent unlimited data to a listed address after one check from it. A forged nomination could aim a download at a third party | 1,000 of 1,000 packets without a response | 32 packets until a check is answered (RFC 7675) |
| A session survived its owner's revocation if the name passed to a new node | The owner still counted as listed | The key is compared |
| Any web page could detect the proxy by fetching its port | It got status 400 | A browser gets a reset, unless the user typed the address |
| The HTTP proxy re-encoded targets (RFC 9110, section 7.7) | `/a%2Fb\|c` became `/a/b%7Cc` | The target is copied |
| The exit allowed Azure's host service, which has a public address | The policy accepted it; nothing was dialed | Denied by default |
| The log scrubber missed IPv6 addresses next to a colon | `peer:2001:db8::1` was kept | The outer fields are tried too |
| Two demos that started together could pick the same port, between its release and its node's bind | 1 of 81 starts, three at a time | The demo holds each port's unused protocol until it exits |

### Options for the buffer budget

A dynamic threshold (a session may hold a fraction of the free memory) was rejected on paper: nothing is reclaimed, so free memory
falls geometrically, to 0.5 MB after 56 sessions at a fraction of 1/8. Eviction alone runs once a second and loses to a burst. A fixed
share in the last quarter covers the burst, and eviction ends the shortage. The first design evicted at the same level as it
refused. That was wrong: each refusal resets a stream, which keeps use just under that level.

## Assumptions checked

- pion/dtls 3.1.16 calls the fingerprint check in both roles. As a server with `RequireAnyClientCert` it refuses an empty
  certificate and waits for CertificateVerify.
- pion/sctp 1.12.4 bounds the streams that a peer opens by its accept queue. 124,000 fuzzed INIT chunks and packets caused no panic.
- SOCKS5 and CONNECT forward early data. A pipelined request never reaches the first host.
- `test/architecture` now checks that no role imports another and that no function assigns to a package variable. Both held.
- No product file has 400 lines. `splice.Abort` was the only unreachable function.

The RFCs were applied from memory, and browsers' behaviour was not checked against their source.

## Left as it is

Found by reading, and not reproduced:

- A match token is valid for a day at every bridge, and starts a session every 2 s. A party that collects several hundred can fill
  `max_sessions`, and with about ten can spend the last quarter of the buffers between two evictions.
- A client that holds between half and five eighths of a bridge's buffers keeps every window at 64 KiB.
- Hosts in more than 64 prefixes can still fill a front or a probe with idle connections.
- 198.18.0.0/15 and the documentation ranges count as public, for the lab. A host that routes them internally is exposed to ICE
  checks (a relay) or to streams (a bridge, unless its deny list has them).
- An idle offerer takes its peer's checks as consent, below 32 packets in 5 s. RFC 7675 counts only responses.
- The STUN server ignores unknown comprehension-required attributes instead of answering 420 (RFC 8489).
- The proxy does not notice an application that leaves during a dial, so the dial holds a stream for up to 75 s.
- The proxy removes `Connection` from a response, but not the fields that it names.
- Four packages each have a write batcher, and `signaling`, `directory` and `carrier` each have length-prefix helpers.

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
| Silent connections to a link port blocked new links, so a seized node could block its own revocation | 1,100 connections made a publication time out | The bridge's eviction moved to `internal/netutil/pending` and serves both; it prefers the flooding prefix |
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

## Second review: specifications and browser source

A second model checked the assumptions below against the texts and the source. Each fix has a regression test that failed on the old
code, or for the test ranges with the filter disabled. Only the check of the page's language was not run before its fix.

### Faults fixed

| Fault | Evidence before the fix | Fix |
|---|---|---|
| The page did not work with site data blocked. It tolerated a denied `localStorage`, but browsers deny Web Locks too, and Firefox `BroadcastChannel` | Chromium stayed in `failed`; Firefox never drew the page | Such a tab runs without the lock. The URL keeps the language |
| An idle offerer took its peer's checks as consent | Data was sent after 30 s without a response | It checks every 24 s. Consent belongs to one route, and counts from the check's send time |
| A relay switched to a nominated route before that route had answered, and checked it once | With that check lost, 32 of 64 packets were sent | It stays on its valid route and repeats the check |
| One match token could create a session every 2 s for a day | A third open session was accepted | 2 open sessions for each token and node |
| One client just above half of the buffer budget kept every window at 64 KiB | No growth at 9/16 or 10/16 | Sessions grow within their share until 11/16, which is past the eviction level |
| 198.18.0.0/15 and the documentation ranges counted as public. A STUN server could also name a CGNAT address as its alternate | By reading | They are private unless the signed directory says `test_network` |
| The STUN server ignored unknown required attributes, did not check a fingerprint, and omitted MAPPED-ADDRESS | A success response to an unknown attribute | Error 420, no response, and the attribute |
| A dial continued after its application had gone | 5 of 5 kinds of disconnect were not noticed in 20 s | A reset cancels it. A FIN is probed |
| Responses kept fields named by `Connection`, folded lines, a space before a colon, a bare CR and conflicting lengths | 7 of 7 heads; removing a folded `Keep-Alive` appended its rest to the previous field | The head is parsed into fields |
| `Content-Length : 1` was dropped with its body, `OPTIONS` lost its `*`, and the version of a SOCKS password request was not read | 3 of 3 requests | Status 400, `*` and a failure reply |

### Options

- **Consent.** The first fix closed the agent 30 s after the last response. With a check every 20 s, an outage of 10 s could then
  close an idle path, where an existing test requires 20 s. Now data stops at 30 s, and the agent closes after 25 s of unanswered checks.
  An idle native carrier costs about 9 bytes a second more, by calculation, so the limit in its test went from 50 to 55.
  `bench/idle` with two relays gave 175, 241 and 164 bytes a second (native, Chromium, Firefox; one run each, 45% CPU); the target is 250.
- **Tokens.** A short lifetime for creating sessions was rejected on paper. It needs a clock comparison and a flag on forwarded
  carriers, and gains nothing: a session can be created while its token is fresh and then kept open. Filling a default node
  now takes about 12,000 tokens, up from several hundred.
- **Buffers.** Evicting whenever use stays above half was rejected on paper: honest overload settles there too, and would break sessions.
- **Test ranges.** `allow_private_candidates` in the lab would also turn off NAT proofs and offer private addresses. Real addresses in the
  lab would reach real hosts if a namespace leaked. A setting for each role would miss the page. The directory reaches every role, and
  its signer already chooses the bridges and STUN servers that relays send to. Per-prefix limits still cover these ranges.
- **A FIN during a dial.** Cancelling would break half-close, and a TCP keepalive does not distinguish the two. The proxy sends the prefix
  that every reply has, which a closed socket answers with a reset. It waits 0.5 s, so most replies still arrive in one piece.

### Browsers

| Assumption | Source | Verdict |
|---|---|---|
| Chromium refuses a 501st peer connection and counts closed ones | Blink `rtc_peer_connection.cc`: the count falls in the destructor | Holds |
| A page may queue 4 MiB on a channel | 16 MiB in libwebrtc `data_channel_interface.cc`, 64 MiB in Firefox `DataChannelDcSctp.cpp` | Holds |
| Firefox overstates `bufferedAmount` | `DataChannelDcSctp.cpp` updates it only when the queue falls below its size at the last update | Holds; this is the cause |
| `bytesSent` of a candidate pair counts what left | libwebrtc `rtc_stats_collector.cc`; MDN's compatibility data for Firefox | Holds |
| `close()` sends queued messages first | libwebrtc `sctp_data_channel.cc`, Firefox `RTCDataChannel.cpp`: both reset the stream at an empty queue | Holds |
| An ABORT closes the channel | Firefox `DataChannelDcSctp.cpp` | Holds; for Chromium only tested |
| mDNS candidates can be dropped, even on a host without NAT | libwebrtc `stun_port.cc`, nICEr `ice_component.c`: a reflexive candidate equal to a concealed host candidate is kept | Holds |
| Browsers accept the SDP built from a descriptor | libwebrtc `sdp_offer_answer.cc` skips a bad candidate and goes on; RFC 8445, 5.3 allows a blank related address | Holds. Chromium skips ports below 1024, except 80 and 443 |
| Browsers do not use SNAP | libwebrtc `peer_connection.cc` has it as an option | Holds in the tested versions; the descriptor carries an INIT if there is one |
| Chromium's credential lengths, transaction IDs, attribute order and 2.5 s checks | libwebrtc `p2p_constants`, `stun.cc`, `connection.cc` | Holds |
| SCTP packets of 1,191 bytes, acknowledgements within 200 ms | `dcsctp_options.h`; Firefox uses 50 ms | Holds |
| A hidden page's timers are throttled, and a worker's are not | Blink `page_scheduler_impl.h`, scheduler `features.h`; Firefox `TimeoutManager.cpp` | Holds. Hidden for 40 s, a 20 ms timer took 21-26 ms in the worker and 0.8-1.0 s in the page, in both |
| A relay's tab is seldom frozen, and is told | Chromium `cannot_freeze_reason.h` exempts a Web Lock and WebRTC; MDN: only Chromium has `freeze`, all have `pagehide` | Holds. Discarding a tab is a silent loss |
| Web Locks and `BroadcastChannel` are always available | Blink `lock_manager.cc`, Firefox `LockManager.cpp` | Wrong; fixed |
| An embedded page's storage belongs to the embedding site | Chromium `net/base/features.cc` | Holds; the keys name the site in any case |
| `Promise.withResolvers` is the newest feature needed | MDN: Chrome 119, Firefox 121, Safari 17.4; the others looked up are older | Holds |

### Protocols and pion

| Assumption | Source | Verdict |
|---|---|---|
| SOCKS5 messages and reply codes | RFC 1928, 3 to 6; RFC 1929, 2 | Hold, after the fix. No GSSAPI, BIND or UDP, on purpose |
| CONNECT, the new `Host`, one request for each connection | RFC 9110, 9.3.6; RFC 9112, 3.2.2 and 9.6 | Hold. A tunnel passes a half-close on, where the RFC closes both sides |
| Fields and targets | RFC 9110, 7.6.1; RFC 9112, 2.2, 3.2.4, 5.1, 5.2 and 6.3 | Fixed. Trailers are not filtered, and a malformed response is a reset, not a 502 |
| The origin need not know of the proxy | RFC 9110, 7.6.2 and 7.6.3; RFC 9112, 2.3 | Departs on purpose: no `Via`, and `Max-Forwards` and the version are copied |
| STUN requests | RFC 8489, 6.3 and 6.3.1 | Fixed |
| Behaviour discovery | RFC 5780, 4.3, 4.4, 6 and 6.1 | Fixed. With one address the server still offers its other port, which 6 forbids; clients need it to find open NATs |
| Credentials, symmetric responses, checks before the answer | RFC 8445, 5.3, 7.2.2, 7.2.5.2.1 and 7.3 | Hold |
| Nomination | RFC 8445, 7.3.1.4, 7.3.1.5 and 8.1.1 | Fixed |
| Data before a route is valid, and unpaced checks | RFC 8445, 12.1 and 14.2; RFC 7675, 5.1 | Departs for speed, bounded by 32 packets and by 20 s of checks |
| Consent | RFC 7675, 5.1 and 8 | Fixed. Departs in retrying after 0.9 s and in 72-bit transaction IDs, like Chromium, and in resuming after a late response |
| A negotiated channel needs no DCEP and may use stream 0 | RFC 8831, 6.5; RFC 8832, 4 | Holds |
| Another payload protocol may close the channel; 32 KiB messages | RFC 8831, 6.6 | Holds. The 16 KB advice protects other streams, and there are none |
| A stream reset follows all data | RFC 8831, 6.7; pion/sctp `resetStreamsIfAny` | Holds. A native peer answers with ABORT, not its own reset |
| Pion ignores verification tags | pion/sctp `handleChunk` | Holds until an association restarts, which only the peer can cause |
| Attributes after MESSAGE-INTEGRITY are ignored | pion/stun `Message.Decode` | Holds |
| An ICMP error does not end a UDP socket on Windows | Go `net/fd_windows.go` | Holds |

### Sources

RFC 1928, 1929, 9110 and 9112 were the published texts. RFC 5780, 7675, 8445, 8831 and 8832 were reformatted or bilingual copies, read in
the sections named. RFC 8489 was available only as an excerpt. libwebrtc was the `webrtc-sdk` fork of November 2026. Blink and Firefox
files were stored copies, some several years old, and not of the tested builds. Safari's source was not read, and Safari has never been
tested. V8's collection threshold and Firefox's SDP parser and consent timer were not read. The proxy's probe ran only on Linux.

## Left as it is

Found by reading, and not reproduced:

- Hosts in more than 64 prefixes can still fill a front or a probe with idle connections.
- A party with several hundred match tokens can hold enough sessions, each within its share, to fill a bridge's buffers.
- A native peer answers an authentic check whose source is in a test range, and sends checks to ports below 1024.
- STUN and ICE clients ignore error responses, so they fail by timeout, and accept unknown required attributes in a response.
- `pagehide` and `freeze` do not run when a phone or the browser kills a tab; the client then detects silence.

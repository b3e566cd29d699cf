# Review of the path protocol and the session

This is a model's review, by a model that wrote none of the code. It is no audit by a cryptographer and no formal analysis.
The method was to read the code and the two protocol pages, and then to write a failing test on in-memory peers for each suspected
fault. `crypto/tls` was checked against its source (`quic.go`, Go 1.26). RFC 8446, 9000 and 9001 were compared from the model's
knowledge of them, without their text at hand.

No cryptographic fault was found, and no way to corrupt a byte or to cause a false EOF. Seven other faults were confirmed.

## Findings

The tests are in `refusal_test.go` of the `session` and `path` packages. Each failed before its fix.

| | Fault | Who can cause it | Evidence | Fix |
|---|---|---|---|---|
| 1 | The process panics. If every packet that arrived on a path was refused, and the path closes or is late, its acknowledgement on another path has no range | Any client, or a lost hello at a node short of memory | Index out of range in `Ack.GetLargest` | Such a path is not acknowledged |
| 2 | The session's buffer limit is not enforced. One byte after a gap raises a window, and storing checked only the node's budget. At 75% of that a node refuses all new sessions | Any client | A session limited to 4 MiB held 118 MB in 64 streams | At the limit, data beyond a stream's first 64 KiB is refused |
| 3 | The send queue keeps void tickets behind a blocked head, outside any budget | Any client | 100,000 WINDOW frames left 46,709 tickets for 3 streams | A queue is compacted when most of it is void |
| 4 | A stream that becomes fully received while its limit is lowered never raises it. A sender that has lost the acknowledgement may not resend, so it never drains | Loss at a node short of memory | The limit stayed at 5, with the FIN at 13 | The limit is raised to the FIN |
| 5 | A paused control stream never resumes | 16,384 gaps in other streams | Its limit stayed at 0 | The sweep includes it |
| 6 | Each ACK frame scans the packets in flight, and a packet can hold over 100 | Any client | 0.32 ms for one packet with 1,830 in flight, on a loaded host | More than two in a packet are a violation |
| 7 | A path beyond the limit is refused as "closed" and not as "overloaded" | A session with 32 paths | The client got status 6 | The channel's own status is sent |

Faults 1, 4 and 5 all follow a refused packet. The seeded simulation covers short memory, but had not reported them.

## What was checked and holds

| Property | Reason |
|---|---|
| Authentication | The client pins name and key to the directory, and has no identity until CertificateVerify and Finished have passed. The owner accepts no path before the client's Finished. A hello that needs a HelloRetryRequest is refused |
| Forward secrecy | One hybrid ephemeral group, no tickets and no early data |
| Nonces | Each path and direction has its own key. The client's path ID is an atomic counter, and the owner accepts it once under a lock. The sealer refuses a repeated number. The handshake key and each attach key seal one message |
| AEAD limits | 2²² packets for each key against a limit of 2²³, and 2¹⁶ forgeries against 2³⁶ |
| Key update | The packet number selects the key. The receiver's epoch and replay window move only after authentication |
| Replay | Packets and path IDs pass a window of 2,048. A replayed hello gets new keys |
| Signed close | The search uses the identifier alone, so a damaged tag gets no signature for a live session. A session is indexed before its flight is sent. The statement has its own prefix |
| Restart of the owner | No key is stored, so no nonce repeats and no session is created twice |
| Forged close signals | They end one channel. An open that then moves to another session has sent no application byte |
| Locks | The order is ingress channel, owned session, session, carrier. Writers are closed with the session's lock released. No cycle was found |

A throwaway driver then ran the fixed engine against a peer that sends valid but arbitrary frames on many paths, with arbitrary
receive times, a rate limit and budgets from 32 KiB. In 2,050 seeds of up to 1,500 steps there was no panic, no leak of budget
and no congestion window out of range.

Two guesses were wrong. That driver saw 41 deadlines in the past, which looked like a spin. None persisted: sending more bytes shortens
the expected acknowledgement delay, which costs one more wake-up. And the ingress node's eviction of a closed channel seemed able to find
none, but the ninth open channel is always refused first.

## What remains

Measured:

- **A relay can ask whether a session still exists.** It repeats an attach signal that it once carried. The owner answered status 6 an
  hour after that path had closed, and status 5 after the session's end. So a relay learns how long its client stays connected, and two relays can
  compare end times. This follows from the signed close: the owner must answer differently for a session that it does not have.
- **The search over all keys** took 0.3 ms at 4,000 sessions and 1.9 ms at 25,000, on a host with a load of 170 on 32 cores. A match
  token may cause one every 2 s at each ingress node, and is valid for a day. About 1,000 collected tokens would therefore keep one search worker
  of a full node busy. Indexed attaches and existing paths do not wait for those workers.

From reading, without a test:

- The list of avoided nodes is not authenticated. A relay or ingress node can influence which listed node owns a new session.
- A forged status 1 to 4 or 7 makes the client attribute a failure to the bridge and not to the relay.
- Both ends keep the first secrets until the session ends. Key updates bound the use of a key, and add no forward secrecy within a session.
- Frames of a stream that was reset are acknowledged and dropped. `Drain` can therefore succeed before the RESET arrives.
- A reset stream that is kept for a late reader no longer counts against `session_streams`. The dial rate and the node's budget bound these.
- No packet number is skipped, so a client can acknowledge what it has not received (RFC 9000, section 21.4). The relay's own limit and the
  node's fair share are the defence.
- Records of packets in flight are bounded (8,192 on each of 32 paths) but not charged to the budget, and those of a late path are scanned on every event.

Not reviewed: the carriers, the forwarding link's writer, the client's policy, timing side channels, and the controller's fairness.

# Carrier setup under loss and long round trips

## The floor
From the answer's arrival, in round trips of the client: its check reaches the relay at 0.5, the ClientHello returns at 1, the relay's Finished
at 2. The attach signal leaves with the client's Finished, and the first resumed byte returns at 3. The first echo takes 3.06 round trips
with a native relay. With browsers it took 4.15, and takes 3.16 with the provisional association below.

One more round trip could go in two ways. Neither was built.
- A ClientHello inside the answer works only for native relays, and leaves a handshake without one on the wire.
- With the client as DTLS client, the gain needs False Start. Pion has none, and records written beside it would risk reusing a nonce.

## From the offer to a session
Medians in ms of 12 setups each, at 43-47% CPU. The round trips are 240 ms between client and relay, 220 ms between client and front, and 60 ms between the relay and the servers.

| Step | Minimum | Native | Chromium | Firefox |
|---|---|---|---|---|
| The offer reaches the relay, through the front and the broker | 180 | 186 | 190 | 191 |
| The relay answers, after one STUN transaction | 60 | 64 | 80 | 82 |
| The answer reaches the client | 180 | 187 | 191 | 191 |
| ICE, DTLS and SCTP, until the relay has a channel: 2.5 round trips | 600 | 609 | 659 | 642 |
| The bridge's reply reaches the client | 180 | 186 | 198 | 199 |
| All | 1,200 | 1,232 | 1,326 | 1,307 |

The relay dials the bridge beside these steps, and has finished before the client's first packet needs it. Only the STUN transaction, 5% of the whole, could go without a visible change. Neither way was built:
- Gathering before each poll makes every idle relay send STUN three times a minute.
- Reusing an earlier mapping's port fails once the router has changed it.

## The browser's SCTP round trip
| Option | Result |
|---|---|
| `a=sctp-init` in the SDP (SNAP), the standard way | Neither Chromium 156 nor Firefox 153 answers it by default. Use it once they do; the answer then needs the browser's tag and TSN |
| The client as DTLS client, so that the browser's INIT comes with its Finished | Not built: a ClientHello like Chromium's would make the browser select DTLS 1.3, which pion lacks |
| Replay the previous browser's cookie | Not built: relays could follow a client by it, or plant one that breaks its next carrier |
| Build a dcSCTP cookie, which has no MAC, and keep that association | Not built: the two browsers' cookies have 48 and 44 bytes, and older ones other layouts. A misread one would break every carrier |
| Build both cookies, and send INIT as before (chosen) | First echo 1.45 to 1.10 s in both browsers, at a round trip of 350 ms |

The INIT's handshake restarts the association a round trip later, so only that round trip depends on the layout. A first version had a wrong magic string, which tested
the fallback: the echo took 1.60 s, because the benchmark repeats its request after 0.5 s. Firefox with usrsctp took 1.6-1.7 s. An INIT that overtakes the cookie gets
an INIT ACK that cannot restart the association, so a late COOKIE ACK starts another handshake; both browsers worked with the order swapped. The restart
does not slow a download: `BenchmarkLabFlows` settled after 1.09 and 1.07 s, against 1.09 and 1.18 s (one run each). No test notices a new layout; `BenchmarkLabSetup` does.

## One lost packet
Added time in ms at a round trip of 350 ms, by `BenchmarkLabSingleLoss`:

| Lost packet | Timeout of a round trip + 50 ms | A third of that | Client 50 ms, relay a third (chosen) |
|---|---|---|---|
| Native relay's hello or Finished; client's Finished to it | 550 | 190 | 190 |
| Client's hello, to a native relay or Chromium | 550 | 190 | 50 |
| Chromium's hello or Finished | 710 | 720 | 720 |
| Client's Finished to Chromium | 850 | 850 | 850 |
| Firefox's hello, or the client's to it | 50 | 50 | 50 |
| INIT or INIT ACK with Chromium | 210 | 210 | 210 |

A lost INIT cost 410 ms with Firefox in the one run that reached it, and a lost check about 100 ms. The first guess was that the old timeout
cost one round trip. It cost 550 ms at any round trip, because DTLS starts before ICE has measured one and assumes 500 ms.
A native setup grew from 6.0 to 8.9 kB with the middle column. The relay does not use 50 ms, because four copies of its hello would fill a narrow downlink.
It waits at least 150 ms: at a round trip of 80 ms the copies raised a match from 7.8 to 10.8 kB, and an idle client under churn above its limit.
Chromium's timer cannot be set by a page. The client now repeats its Finished after 50 ms. A byte-identical copy could be matched by a censor, so it feeds pion an old
handshake record, which causes a real retransmission. The echo after that loss fell from 2.6 to 2.1 s; the provisional cookie is lost with the Finished.

In `only-relay-lost` (40 mobile clients, host CPU 66-72%), the setup's p99 was 2.25 and 2.02 s before, and 1.80, 1.82, 1.74 and 2.10 s with the middle
column; its median stayed at 1.1 s. The stall's median was 3.4-3.5 s before, 3.3 s with that and other changes below the client's policy, and 2.35 s with the
policy's early request (p99 4.3 and 4.7 s). What remains of the tail is mostly the wait for an answer, whose p99 is 2.2-2.8 s.

## A round trip of 4 s
STUN gave up after 2 s, and then after 0.6 s. The classification gave up after 4 s, ICE forgot checks after 1.6 s, and both ends had fixed setup timeouts.

The classification now listens for 9 s and measures the round trip, which the other STUN timeouts follow. A gathering that fails after one that worked starts a
classification, so the retry is the long one, and clients whose STUN is blocked wait no longer for an offer than before. A retransmitted request keeps its ID,
as in Chromium, so a sample is an upper bound, and the lesser of two counts. An offer without a public address starts again once STUN answers.
The handshake's timeout follows ICE's measurement.

The first byte arrives after 37 s through a native relay and 42 s through Chromium and Firefox, and no message blames UDP. With DNS it takes 41 s, and
the lab reports a violation of P6, because its 10 s include the 12 s that DNS, TCP and TLS take before the offer can leave.

## Timeouts on retry
These timeouts end an attempt before the first byte. All others only start a further attempt beside it.

| Step | Timeout | On retry |
|---|---|---|
| Name lookup | 10 s | The same |
| STUN | 2 s or 3 round trips | A classification, which listens for 9 s |
| TCP and TLS to a front | 10 s or 6 round trips; the front allows 15 s | Doubles if TCP had connected |
| Reply; PING | 12 s; 5 s; or 4 round trips | The same, on a new connection |
| ICE and DTLS | 8 s or 10 round trips; ICE checks end after 20 s | Doubles if ICE had connected |
| Path handshake | The bridge's 20 s | The same |

`backoff.RetryTimeout` is the one rule. It grows only after the peer has replied: towards a silent peer retransmissions back off, so a fresh attempt
finds the end of an outage sooner than a long one. It applies to one attempt at a time, or a censor that cuts most handshakes would slow the whole search for a relay.

The audit also found that hole punching got 8 s at any round trip until a check was answered. It now uses STUN's measurement.

Seconds until the first path, for each client in one run:

| Link | Before | After |
|---|---|---|
| Round trip of 4 s | 33, 33 | 33, 33 |
| The same at 16 kbit/s up and 32 down | 46, 47, 47 | 45, 45, 54 |
| The same with 15% loss each way | 38, 41, 51, 60, 80, 88 | 41, 55, 56, 78, 138, 151 |
| 0.6 s with 35% loss | 13, 16, 39, 60 | 14, 17, 20, 65 |
| 8 kbit/s | 54, 56, never | 39, 41, 42 |

So growth helps only on the narrow link. With heavy loss, TCP's backoff to the front dominates, and the front closes first. Before this change, sessions at 8 to 10 kbit/s
broke soon after connecting; that was not pursued.

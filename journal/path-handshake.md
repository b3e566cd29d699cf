# Path handshake: one round trip without replay

The first half is the design on datagrams. The second is the one that it replaced, a TLS connection for each path.

## Problem
A handshake for each path put a round trip into every failover and about a millisecond of public-key work into every new match,
which a starved bridge could not afford. Keys had to move to the session without letting relays link its paths, and without a
nonce ever repeating.

## The handshake
| Option | Result |
|---|---|
| Noise NK | one small datagram each way, but a new library, an X25519 key for each node in the directory, and no post-quantum exchange |
| TLS through the QUIC interface, without the client's Finished | the owner keeps no TLS state; but crypto/tls withholds the read secret until Finished, and RFC 9001 forbids using it earlier |
| The same, with Finished inside the attach signal | chosen: today's keys and X25519MLKEM768; two datagrams each way |

Only the last was built. The owner creates the session when it answers the hello, and holds the TLS state until any path brings the
Finished. That removed the boot ID, the uptime in the certificate, the repeated create request and the table of ended IDs: keys exist
once, so a session cannot be created twice.

At 400 ms with 3% loss in bursts of three datagrams, over 300 seeded handshakes:

| Repetition | p90 | p99 | Longest |
|---|---|---|---|
| each fragment once | 0.4 s | 4.06 s | 6.06 s |
| each fragment twice, in both directions | 0.4 s | 1.53 s | 2.54 s |

A burst that is counted in datagrams outlasts several tries of two datagrams each. The first transmission is still single.

## Finding the session
| Option | Why not |
|---|---|
| A window of precomputed identifiers | it runs out: relays that connect and drop can use hundreds in a minute, and more over hours beside a healthy path |
| A ticket sealed by the owner | the same supply problem |
| The session ID under a key that all clients know | a relay can be a client |
| Trying every session's key | 0.17 ms at 4,000 sessions and 2.3 ms at 25,000; quadratic in all |

The last is the fallback and a window of ten is its cache, which costs about 300 bytes a session and never runs out. Searching a map
under its lock took 4.2 ms at 25,000; a copied slice halved that and blocks nobody. Because the search is complete, "no session made
this identifier" is a fact that the owner can sign, and one statement covers an ended session and a restart.

## Packets
Sealing and opening a full packet takes 1.2 µs (busy host) and no allocation. Header protection and the key phase bit were left out:
numbers restart on each path, and the number selects the key. The attach signal is a datagram of its own, so that the session's
packet sizes do not depend on the path's state; losing it costs one probe interval.

A review against RFC 8446 and RFC 9001 by a model that had not written the code found no fault in keys, nonces or replay. It found that a
path over the limit got the wrong status, and that a relay can replay an attach signal to learn whether its session still exists.

# The earlier design

## Problem
A path's handshake is inside every failover without a spare, and inside the first byte after launch. At 170 ms per round
trip, each one counts against budgets of 3.5 s and 1.6 s. The client must also never send a request twice to a
destination, whichever message is lost.

## Options
| Option | Round trips before stream data | Result |
|---|---|---|
| TLS, then create, then wait for the owner's name, boot ID and session ID | 2 | safe, slow |
| Owner's name and boot ID as 0.5-RTT data | 1 | crypto/tls has no 0.5-RTT data: a server's Handshake returns after the client's Finished |
| TLS resumption with early data | 0 | crypto/tls has it only for QUIC, and a relay could replay it |
| Name and boot ID in the certificate; the client picks the ID and the secret | 1 | chosen |

These are counts from the message sequence, not measurements.

## What the chosen design broke at first
If the client does not wait for the verdict, the create request can be lost with the first path. "An attach never creates"
then gives "unknown session" on the second path, and breaks streams although the client reconnected within 60 s. So the
client repeats the create request until it has seen a verdict.

That allows the opposite failure: the session is created, dials, loses its path before the verdict, and expires; a laptop
that slept then repeats the create request and the destination gets the request twice. Remembering ended IDs for ever is
unbounded, and the client's clock stops during sleep. The certificate therefore also carries the owner's uptime, the create
request echoes the uptime of the first handshake, and the owner refuses it after 120 s by its own clock. Ended IDs are kept
only that long. It costs one Ed25519 signature a second.

A node that refuses a session after the handshake would break the streams that the client has already queued. So draining
and overload are decided before the handshake, in the clear reply, and a handshake in progress is honoured. The first
version of the drain still exited under such a handshake when it owned no session; it now counts them.

## Forgery
Only the boot ID and the verdict can end a session. The boot ID is compared after the handshake, not in VerifyConnection:
that callback runs before crypto/tls has checked CertificateVerify, so anyone who knows the public key could pass it.

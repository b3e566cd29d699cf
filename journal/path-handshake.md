# Path handshake: one round trip without replay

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

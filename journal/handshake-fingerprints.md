# Handshakes in Chromium's form

## Problem
Censors have blocked Snowflake by details of pion's DTLS handshake. The client is always native, and so is a share of the relays.

## What captures showed
Chromium 156, Firefox ESR 153 and stock pion were captured in the lab.

| | Chromium | Firefox | Stock pion |
|---|---|---|---|
| ClientHello | 1,413 bytes, shuffled extensions, DTLS 1.3, ML-KEM | 1,461 bytes, ALPN, DTLS 1.3, ML-KEM | 124 bytes, fixed order |
| Its record version | DTLS 1.0 | DTLS 1.0 | DTLS 1.2 |
| Start of its random | random | random | Unix time |
| HelloVerifyRequest | no | not captured | yes |
| ServerHello | 32-byte session ID; extensions 23, 65281, 11, 14 | not captured | no session ID; 23, 14, 65281, 11 |
| ufrag | 4 characters | 8 hexadecimal digits | 16 letters |
| STUN transaction ID | base64 characters | random bytes | random bytes |

The transaction IDs were a surprise: our checks already matched Chromium's in every other byte, and would have been recognizable by that.
Chromium's ServerHello does start its random with the time, so pion's needs no change there.

## Options
- **Random hellos** cannot be listed, but belong to no real population, and a censor that allows only known ones blocks them all.
- **One browser, exactly.** Chosen: Chromium, for STUN, DTLS, certificate and packet size alike, so that the layers agree. It ages, so the
  test compares with the installed Chromium rather than with a stored capture.

The ClientHello can offer DTLS 1.3, which pion lacks, because the server is always our client and selects 1.2. The cost is 1.3 kB and one
ML-KEM key for each connection.

## The timestamp
No hook reaches the first four bytes of the random. Changing them in the ClientHello hook would break the handshake, because pion signs
and derives keys from its own copy. Patching pion's private state, or a fork, was rejected. A native ClientHello only ever goes to our own
client, so the relay masks the bytes on the wire and the client restores them; a descriptor flag says so.

## Left open
A browser-to-browser handshake is now DTLS 1.3, and ours is 1.2. A censor that blocks DTLS 1.2 blocks every carrier, with all older
browsers and WebRTC applications. That needs DTLS 1.3 in pion. Timing and traffic volume are not imitated.

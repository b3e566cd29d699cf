# A small ICE agent under pion's DTLS and SCTP

## Problem
Every relay loss without a spare pays for a data channel's setup, and an idle session may cost only 250 bytes a second on two paths.
Earlier measurements of pion/webrtc at a round trip of 130 ms gave 809 ms to an open channel with defaults (6.2 round trips). The best
settings gave 408 ms with a pion relay (3.1) and 744 ms with Chromium (5.7).

## Options
1. **pion/webrtc with a SettingEngine.** It gathers each server-reflexive candidate on its own socket, has no staggered STUN failover,
   lists interfaces through netlink, and offers no hook for the attributes of ICE checks.
2. **pion/ice directly, on our own socket.** From its source: a binding request handler could select a pair early, but keepalives run on
   both sides, and the checks would have to be rewritten and signed again on their way out. Gathering, interface listing and packet form
   would all be replaced around it. Not built.
3. **Our own agent on pion/stun, with pion/dtls and pion/sctp used directly.** Chosen. Fixed roles, one component and no TURN or trickle
   leave about 550 lines. The risk is interoperability, so the lab tests connect to Chromium, Firefox and stock pion/webrtc.

## Results
Medians of 40 connections, with the host at 75% to 94% CPU. Two series agreed within 4 ms without loss.

| Relay | Best pion/webrtc | Own agent | And early SCTP data |
|---|---|---|---|
| native | 408 ms | 273 ms | not used: SNAP |
| Chromium | 744 ms | 589 ms (one connection) | 445 ms |
| Firefox | not measured | 571 ms (one connection) | 427 ms |

- **Sending on the first authentic check** saves one round trip. It applies only to listed candidates. Any other source must answer a
  check first, or a forged check could direct a 1.4 kB ClientHello and its retransmissions at a third party.
- **Early SCTP data** saves one round trip with browsers. Pion waits for the COOKIE ACK, although RFC 9260 allows data behind the COOKIE
  ECHO. The client now exchanges INIT and INIT ACK itself and starts pion through its SNAP option. This relies on pion not checking the
  verification tag of incoming packets; the tests without SNAP would fail if that changed.
- **One-sided keepalives.** Chromium checks every 2.5 s whatever we do, which is 86 bytes a second. A client that also checked every 5 s
  would add 43, and two paths would then exceed the budget before the session sent anything. So an idle client only responds. The cost is
  an asymmetry that a censor could measure.
- An idle end takes 106 KiB of heap and stack. The earlier figure for a PeerConnection was 186 KB of RSS, which is not the same measure.

## The conntrack collision
A Linux router that accepts WAN input tracks the peer's unsolicited packet, and then gives the host's flow another port. The host behind
it must send first. The relay always does, because it has the offer before the client has the answer, so a client behind such a router
could not reach a port-restricted relay.

- A low TTL on the relay's first checks: a web page cannot set it, and the right value depends on the path. Not built.
- Detecting the router and asking the relay to wait: it needs an RFC 5780 server, or a failed match first. Not built.
- A second client socket that the relay contacts only after 1.2 s: chosen. The first socket covers a colliding relay and the second a
  colliding client, with no detection. It costs one more STUN transaction for each offer, and such a client connects in 1.38 s instead of
  0.27 s. With it disabled, exactly the three pairs of a colliding client with a non-colliding port-restricted relay fail.

The offer first waited only 30 ms for the second socket's mapping. A colliding client then failed once in the matrix test on a
busy host, although the other clients of that relay connected on time; jitter above 30 ms is the likely cause, and mobile links have
that much too. The wait is now 200 ms, which only an offer that lost a STUN packet pays in full.

Two colliding routers still cannot connect, as in the earlier measurements.

## A wrong guess
Avoiding pion/ice was expected to remove `wlynxg/anet` from the Android build. Pion/stun imports it too, so linking still needs
`-checklinkname=0`, although nothing calls it. Only a STUN codec of our own would remove it; that was not worth a second protocol
implementation.

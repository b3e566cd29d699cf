# Browsers that send nothing around the proxy

## Problem

The guide told users to start Chromium with `--proxy-server`. Any page then read the real address through WebRTC, and the
name of its STUN server went to the local resolver. The old test missed this: its page used no WebRTC.

## Method

The test takes the commands from the user's guide, and runs them in a real window under Xvfb, without the flags that
silence a test browser. tcpdump runs inside the host, before its router, so it sees multicast too. The page tries fetch,
WebSocket, WebTransport, beacons, casting, STUN, TURN over UDP, TCP and TLS, and remote candidates, against a name, an IPv4
and an IPv6 address, a link-local address and a `.local` name. It goes on after the proxy has stopped. The old command is
the control, and must leak.

The capture ignores what the kernel sends for the link, and one more kind of packet, which failed a run: the ICMP error for a
DNS response that arrives after the client's own lookup of a front has ended. The query behind any such error is still checked.

## Attempts, with Chromium 156

| Settings | Leaked packets in about 10 s |
|---|---|
| `--proxy-server` alone | STUN to the page's server, and its name to the resolver |
| Plus the WebRTC policy flags, no loopback bypass, no media router, and the usual `--host-resolver-rules="MAP * ~NOTFOUND"` | 14: mDNS queries for the literal name `~NOTFOUND`, and IGMP reports |
| The same with `^NOTFOUND` | 2: IGMP reports for the mDNS group |
| Plus `--disable-features=WebRtcHideLocalIpsWithMdns` | 0 |

The second row was a surprise. `~NOTFOUND` is the widely copied spelling, but this version only rewrites the name with
it, and a `.local` candidate then makes it ask the local network for that name, which marks the setup.

Firefox ESR 153 leaked nothing with the first set of preferences. They were not removed one by one, so some may be
unnecessary. WebRTC is off there; in Chromium it is left with TCP through the proxy.

## Options for the user

- **A list of settings in the guide.** Rejected. Chromium ignores flags when it is already running, silently and with the
  user's real address, and the Firefox settings are in `about:config`.
- **A PAC file.** Rejected: a browser that cannot fetch it connects directly.
- **A command that opens a profile of its own.** Chosen. The profile's name includes the proxy's port, since a running
  Chromium keeps its first proxy. A temporary profile was rejected because a snap package has its own `/tmp`, where
  Firefox would find no preferences and go direct. The path for snap packages is untested.

## The proxy's port

`pathfrost browser` sends a nonce to the port and expects an HMAC under a secret from the state directory, so a stale record cannot
vouch for another program. That covers only the start: a window that outlived the client used the next `ssh -D 1080`.

| Option | Result |
|---|---|
| Close the browser with the client | Rejected. It loses the user's tabs at each restart, and a killed launcher closes nothing |
| The launcher forwards each connection to an authenticated client | Rejected. Browsers restart themselves and outlive their launcher |
| A random port for each run | Rejected. It strands the window at each restart |
| A second port from 61000 up, derived from the state directory and the client's port | Chosen |
| The browser also inherits a socket that is bound to that port with `SO_REUSEPORT` | Chosen for Linux. After SIGKILL of client and launcher, Firefox and Chromium both kept it, another bind failed, and a new client got the port. Not tried elsewhere |

## The time zone

Firefox has a preference for it, and Chromium takes `TZ`. On Windows, ICU's `uprv_tzname` asks the system and never reads `TZ`.
`--time-zone-for-testing` did not change what a page sees. Blink's `TimeZoneController` has one other override, which DevTools sets for each renderer. [Windows uses that](chromium-time-zone.md). Firefox is the default, and the command and the status page say when they would use Chrome or Edge on Windows. Nothing was run on Windows.

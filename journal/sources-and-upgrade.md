# The code beside its specifications, and the upgrade to 0.4.0

**Problem.** Tests written with the code share its author's reading of a specification, and none ran the changelog's steps. This check was made independently of the code's authors.
Every run had one network namespace for each host, on links without delay or loss. No real CDN, public resolver, store or phone was used.

## Sources

| Code | Compared with | Result |
|---|---|---|
| `shadowsocks` | `aead.md` and `sip002.md` of shadowsocks-org | Key derivation, nonces, the limit of 0x3fff and the URI agree |
| | `PROBES.md` of outline-ss-server | An invalid probe is read until the timeout, and replays and reflections are refused. Outline marks its own salts with an HMAC; here they are only remembered, as [Security](../docs/security.md) says |
| `icetcp` | RFC 4571, section 2, as quoted in other projects; `tcp_mux.go` of pion/ice | The framing, the first packet's 512 bytes and its 30 s agree. **Differs:** a null packet ends the carrier. Kept and documented, since both ends are this program |
| | RFC 6544 | Only its abstract and its candidate grammar could be opened |
| `gateway` | RFC 2308, section 3; a summary of RFC 8906, section 3.1.1 | **Differs:** no SOA record, at the apex or in an empty answer. Over UDP one would amplify, and no resolver below needs it. Kept and documented |
| `resolver` | Quoted requirements of RFC 8484; reports that Quad9 has refused HTTP/1.1 since December 2025 | The ID of 0, the media type and HTTP/2 agree. RFC 1035 was not opened |
| `transport` | Cloudflare's article on PING floods; `http2/transport.go` of x/net 0.65 | **Differs:** the library adds a PING to a cancelled request if nothing arrived since it was sent, outside the client's limit. It sends no second one before a response. The docs now say so |
| Extension | Chromium's and MDN's pages on `declarativeNetRequest` | An update disables the ruleset, and each start enables it again |
| | MDN on `storage`: Firefox may clear an extension's `localStorage` with the history | With "clear on shutdown", Firefox 153 forgot the page's consent and kept the extension's |

## Real programs

| Program | Run | Result |
|---|---|---|
| Unbound 1.17, also with 0x20 case, strict QNAME minimization and a minimum TTL; BIND 9.18, relaxed and strict; Knot Resolver 5.6; PowerDNS Recursor 4.8 | Three launches through each of the six, with the front blocked | All connected, in 4.0 s |
| Chromium 156 and Firefox 153, with windows | Install, consent, the toolbar's popup, a download, a restart, a crash while on and while off, a page beside it, removal, 400 s idle | Passed |
| shadowsocks-libev | 300 connections at once, a server that speaks first, 20 MB each way while both relays were killed, UDP, a restart, a new address | Passed. The first UDP run failed because it used port 7, which the exit refuses |
| nginx with `cdn.conf` | 8 MB and a chat over the standby, with a reload; once with a GOAWAY after every 100 requests | Five runs passed. The longest stall was 2.0 s |

Links, `deployment.toml`, deny lists and direct routes were also saved with other line ends, blank lines and spaces, and the two lists in UTF-16. None was misread.

## The upgrade

A deployment of 0.3.2 had three brokers, two bridges, a probe, a front, an nginx front, three native relays and a page in Chromium. Old clients kept checked streams open through the steps, and through a new cell and a new bridge.
All 347 streams completed, with 233 MB. A second run stopped after each role, and connected old clients through new relays and the reverse. It also added regions and a gateway,
and the bridges' old processes applied a revocation and a new deny list. A new `--tun` took over the rules of a killed old one without a direct connection.

| Find | Cause | Fix |
|---|---|---|
| Returning volunteers' pages failed in both browsers until a reload | The cache held the old page and scripts, but the core is always fetched. It panicked on the missing hours | The core accepts the old options. A versioned name for the core was rejected: the old scripts would then get the old core, or none |
| `standby = false` had no effect while the fronts were upgraded | The steps published last | They publish before the fronts, which have no vote |
| Nothing could be revoked between the first step and the first upgraded broker | The steps replaced the operator's program first, and it cannot publish to old nodes | It is replaced after the nodes |
| With one node gone, the first `publish` stayed unfinished | No upgraded node can copy an old peer's votes, so the upgrade counts as a restart of the whole cluster | The step names `--skip-unreachable` |
| The front beside nginx saved neither its usage nor the broker table | Nothing created the directory in its command | A front creates it |
| The steps never exported the volunteer site | | Added |
| `publish` said "reorder the fronts" for one front behind a CDN | It did not describe the directory's new flag | It does |

On the release's final code the first run again completed 347 of 347 streams. So did 8 of 8 with a new client and an old bridge, and 8 of 8 with the reverse: readers of 4 to 160 kB/s, a pause of 75 s, fast downloads and two killed relays.
The second run reset both of its chats once. Its script had started them before it revoked one of three bridges. In three runs that logged the owners, exactly as many chats were reset as that bridge owned.
With the revocation first, three of three runs passed.

**Wrong guess.** `status` seemed to ask for good that a revoked node be updated. Such a line expires after a minute.

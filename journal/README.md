# Journal

Each file records one design decision: the problem, every option with its figures, and the failures. A *current* decision is in the code, though
its figures are those of its day. [bugs/](bugs) has one report for each bug; [Known issues](../docs/known-issues.md) lists the open ones.

## `transport/session`, `congestion`, `path`

| Decision | State |
|---|---|
| [A session on datagram paths](datagram-session.md) | Current |
| [Congestion control for the whole session](session-congestion-control.md) | Current |
| [Which congestion rules pay](congestion-ablation.md) | Current |
| [Moving off a lost relay](failover.md) | Current |
| [One rule for early resends](early-resend.md) | Current |
| [Stalls in a download that fills its paths](bulk-stalls.md) | Current |
| [The stall of a full download whose spare is narrow](narrow-spare-stall.md) | Current |
| [Fallback paths](fallback-paths.md) | Current |
| [Taking over after a relay loss](takeover.md) | Current |
| [The standby beside a narrow replacement](standby-shortfall.md) | Current |
| [Acknowledgements on a throttled uplink](acknowledgement-rate.md) | Current |
| [Recovering from random loss](rate-bound-recovery.md) | Current |
| [The client's CPU for a download](client-cpu.md) | Current |
| [The data that an idle chat and audio cost](idle-and-audio-cost.md) | Current |
| [Lossy and shared links](lossy-and-shared-links.md) | Current |
| [Pausing and narrow links: regressions against 0.3.2](pausing-and-narrow-links.md) | Current |
| [Receive windows](receive-windows.md) | Current |
| [The exit's receive window](exit-window.md) | Current |
| [Two resume windows that must agree](resume-window.md) | Current |
| [Bursts of cancelled opens](cancelled-opens.md) | Current |
| [Path handshake: one round trip without replay](path-handshake.md) | Current |
| [Review of the path protocol and the session](transport-review.md) | Current |
| [Congestion control](congestion-control.md) | Replaced by [session-congestion-control](session-congestion-control.md) |
| [The session's structure](session-design.md) | Replaced by [datagram-session](datagram-session.md) |
| [Detecting a lost path](session-failure-detection.md) | Replaced by [datagram-session](datagram-session.md) |
| [The path scheduler](session-scheduler.md) | Replaced by [datagram-session](datagram-session.md) |
| [Keeping a download from overflowing the relay's queue](download-shaping.md) | Replaced by [datagram-session](datagram-session.md) |

## `transport/carrier`

| Decision | State |
|---|---|
| [The data channel as a datagram pipe](datagram-carrier.md) | Current |
| [Carrier setup under loss and long round trips](carrier-setup.md) | Current |
| [A backup connection for Firefox relays](firefox-backup.md) | Current |
| [A small ICE agent under pion's DTLS and SCTP](ice-agent.md) | Current |
| [A TCP carrier to open relays](tcp-carrier.md) | Current |
| [Skipping gaps at a browser](browser-gaps.md) | Current |
| [Handshakes in Chromium's form](handshake-fingerprints.md) | Current |
| [The cheap design: keep SCTP and mend the session](sctp-mended.md) | Replaced by [datagram-session](datagram-session.md) |
| [SCTP settings](sctp-settings.md) | Replaced by [datagram-carrier](datagram-carrier.md) |

## `client`

| Decision | State |
|---|---|
| [The client's match policy as a state machine](client-policy.md) | Current |
| [Sharing the connection with phones](sharing.md) | Current |
| [A smaller client policy](policy-ablation.md) | Current |
| [Locating a fault once](fault-location.md) | Current |
| [When a client holds the standby](standby-policy.md) | Current |
| [The median stall, and the price of one slot](median-stall.md) | Current |
| [What clients add to the loss of a bridge](bridge-loss-clients.md) | Current |
| [Choosing between UDP, TCP and the standby](carrier-choice.md) | Current |
| [A stable exit address](stable-exit.md) | Current |
| [When the client asks for a relay](client-reconnection.md) | Current |
| [Matches only for failed relays](client-redials.md) | Current |
| [The tail when the only relay is lost](only-relay-tail.md) | Current |
| [How many matches and carriers a transfer gets](bulk-allocation.md) | Current |
| [Keep-alive for plain HTTP](http-keep-alive.md) | Current |
| [Memory of blocked transfers on a phone](mobile-memory.md) | Current |
| [An origin's 2xx before the end of an upload](http-early-responses.md) | Current |
| [The whole device: TUN, DNS and UDP](whole-device.md) | Current |
| [Direct routes](direct-routes.md) | Current |
| [Each interface beside eab18fc4](interface-regressions.md) | Current |
| [Round trips of a new HTTPS connection](optimistic-connect.md) | Current |
| [Every interface beside a plain proxy, ssh and WireGuard](connector-comparison.md) | Current |
| [Two layers that each block](tun-layers.md) | Current |
| [Browsers that send nothing around the proxy](browser-leaks.md) | Current |
| [Chromium's time zone on Windows](chromium-time-zone.md) | Current |
| [What the two pages say when the service fails](page-states.md) | Current |
| [Direct routes use the exit's code](shared-egress.md) | Current |
| [Congestion control for recovery traffic](recovery-budget.md) | Current |

## `nat`

| Decision | State |
|---|---|
| [Measuring NAT classes](nat-classification.md) | Current |
| [Dual-stack relays, NAT64, and the class after a UDP block](address-families.md) | Current |
| [Symmetric clients reach port-restricted relays by guessed ports](port-guessing.md) | Current |
| [Clients behind random ports get spares by paced punching](paced-punching.md) | Current |
| [Native relays open a port on their router](port-mapping.md) | Current |

## `signaling`

| Decision | State |
|---|---|
| [Failover between fronts](fronted-transport.md) | Current |
| [Reaching fronts when DNS is poisoned](name-resolution.md) | Current |
| [The system's proxy settings](system-proxy.md) | Current |
| [Telling a bridge that two matches have one source](source-tags.md) | Current |
| [Offers inside a session](offers-in-session.md) | Current |
| [Matching without STUN](matching-without-stun.md) | Current |
| [Signaling over DNS](signaling-over-dns.md) | Current |
| [One DNS library](one-dns-library.md) | Current |
| [Public resolvers as a fallback](fallback-resolvers.md) | Current |
| [Short links, a summary for the first reply, and 1,000 nodes](directory-size.md) | Current |
| [Other browsers' ClientHellos](client-hellos.md) | Current |
| [Fronts that are blocked in different ways](blocked-fronts.md) | Current |
| [Slow fronts made clients open more connections](slow-fronts.md) | Current |

## `front`

| Decision | State |
|---|---|
| [What a front's connections cost](front-memory.md) | Replaced by [front-event-loop](front-event-loop.md) |
| [The front on an event loop](front-event-loop.md) | Current |
| [Shedding load in the front](front-overload.md) | Current |
| [Goodput against load at a front and a broker](overload-curves.md) | Current |
| [What real CDNs require](real-cdns.md) | Current |
| [Refusing a surge at the front](surge-at-the-front.md) | Current |
| [The standby's wire method and links](standby-carrier.md) | Current |
| [The standby's admission and budget](standby-budget.md) | Current |
| [The standby against 0.3.2, run by run](standby-benchmarks.md) | Current |

## `broker`

| Decision | State |
|---|---|
| [Brokers and fronts on many machines](scale-runs-control-plane.md) | Current |
| [Real clients with the target's traffic on many machines](scale-runs-data-plane.md) | Current |
| [The brief's 80,000 users on today's code](full-size-run.md) | Current |
| [Offers without coordinators](offers-without-coordinators.md) | Current |
| [Matching policy](matching-policy.md) | Current |
| [One slot policy](slot-policy.md) | Current |
| [Spares that kept a slot from a waiting session](scarce-slots.md) | Current |
| [Poll freshness without wall clocks](poll-freshness.md) | Current |
| [Slow refusals in a surge](admission-queue.md) | Current |
| [Cells](cells.md) | Current |
| [Cells that are far apart](distant-cells.md) | Current |
| [Regions](regions.md) | Current |
| [Operating 250 bridges](many-bridges.md) | Current |
| [Who takes a spare back](spare-eviction.md) | Current |
| [Broker throughput and memory](broker-throughput.md) | Current |
| [The broker keeps its own epoll loop](broker-event-loop.md) | Current |
| [The tail of a site loss at full size](site-loss-tail.md) | Current |
| [Offer homes and failover](offer-homes.md) | Replaced by [offer-failover](offer-failover.md) |
| [An answered offer survives by construction](offer-failover.md) | Replaced by [offers-without-coordinators](offers-without-coordinators.md) |
| [What one prefix can learn, hold and flood](prefix-bounds.md) | Current |

## `relay`, `web`

| Decision | State |
|---|---|
| [Relays on routers, and the client in Termux](small-devices.md) | Current |
| [Relay slots, polling and limits](relay-slots.md) | Current |
| [A match outlives its WebSocket](relay-redial.md) | Current |
| [The relay in a web page](browser-relay.md) | Current |
| [The browser extension](browser-extension.md) | Current |

## `bridge`

| Decision | State |
|---|---|
| [Forwarding carriers to their owner](bridge-forwarding.md) | Current |
| [Upgrading a bridge in place](bridge-upgrade.md) | Current |
| [A bridge that knows it is the bottleneck](bridge-overload.md) | Current |
| [A slow or lossy bridge breaks no stream](slow-and-lossy-bridges.md) | Current |
| [Moving new connections off a bad bridge](bridge-health.md) | Current |
| [When the bottleneck is the bridge](bridge-congestion.md) | Current |
| [Bridge CPU and memory](bridge-cpu.md) | Current |
| [The bridge's event loop](bridge-event-loop.md) | Current |
| [Fewer events per user, and bursts of carriers](bridge-events.md) | Current |
| [Where the time goes when a bridge is lost](bridge-loss-burst.md) | Current |
| [What the exit knows about names and replies](exit-answers.md) | Current |
| [The exit's cache, addresses and canaries](exit-cache-and-canaries.md) | Current |
| [A bridge that is short of CPU slows its streams, and keeps its paths](bridge-shedding.md) | Current |
| [Dials, handshakes and accepts wait in the event loop](bridge-setup-bursts.md) | Current |

## `cluster`, `operator`

| Decision | State |
|---|---|
| [Trust, revocation and how secrets reach nodes](trust-and-revocation.md) | Current |
| [One history for the manifest](manifest-majority.md) | Current |
| [Settings in the manifest, and what `publish` may claim](published-settings.md) | Current |
| [What `check` and `publish` must catch](operator-checks.md) | Current |

## `netutil`

| Decision | State |
|---|---|
| [Carrying FINs and resets between sockets and streams](socket-endings.md) | Current |
| [A total memory budget for HTTP listeners](memory-budget.md) | Current |

## `lab`, tests and reviews

| Decision | State |
|---|---|
| [Baseline](baseline.md) | Current |
| [The lab's network](lab-network.md) | Current |
| [One link model and one origin for the lab's tools](lab-tools.md) | Current |
| [Measuring the stall per relay loss](stall-measurement.md) | Current |
| [One scenario vocabulary, and a runner for every file](scenario-formats.md) | Current |
| [Load-testing the broker](broker-load-generator.md) | Current |
| [Where the time goes in a relay loss](where-the-time-goes.md) | Current |
| [Running the operator's load on many machines](many-machines.md) | Current |
| [The promise check](promise-check.md) | Current |
| [Test reliability](test-reliability.md) | Current |
| [The time that the tests take](test-time.md) | Current |
| [The code beside its specifications, and the upgrade to 0.4.0](sources-and-upgrade.md) | Current |
| [Code review](review.md) | Current |
| [Review of the code that faces untrusted peers](exposure-review.md) | Current |

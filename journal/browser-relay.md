# The relay in a web page

## Problem
Most relays are pages. They need the native relay's logic, in at most 1.5 MB, in a tab that is hidden most of the time.

## Size
The core is Go compiled to js/wasm, without net/http, crypto/tls, slog or JSON. An empty program is 0.54 MB with gzip, and the core 1.43 MB,
which left no room for the 55 kB page. Most of the rest is the standard library's HPKE, which links the NIST curves and ML-KEM.

| Compiler flags | gzip bytes |
|---|---|
| default | 1,426,977 |
| no inlining in crypto | 1,407,724 |
| no bounds checks (rejected: peers control the input) | 1,383,863 |
| no inlining (chosen) | 1,352,429 |

Goodput with that build matches a plain JavaScript forwarder within the noise, so a zero-copy path was not built. The page inflates the module
itself with `DecompressionStream`: a static host would otherwise send 5 MB unless configured.

### One data segment
The page later passed its limit by 1 to 3 kB. Go's linker starts a new data segment after each run of zeros: 87,210 of them, each with an offset that barely compresses.

| Option | Saving in the compressed files |
|---|---|
| Strip comments from `wasm_exec.js` | 1 kB |
| zlib with smaller blocks (`memLevel` 7) | 7 kB, and another build tool |
| A sender of our own for the one HPKE suite, in place of the standard library's, which links the NIST curves and ML-KEM (da506c0) | 105 kB, and 60 lines of cryptography to maintain |
| Merge the segments into one, zeros included (chosen) | 147 kB: 1,474,223 to 1,327,705 bytes |

The inflated module grows from 5.9 to 6.9 MB. The memory of both modules had the same SHA-256 after instantiation.

## Timers in a worker
The Go runtime's `setTimeout` is shadowed by one that runs in a worker. The guess was that the bandwidth limit needs it. That was wrong:
without the worker a hidden page still forwarded 8.0 Mbit/s under a limit of 8 in both browsers, probably because every network event runs
Go's due timers. It is needed where no event follows. With one of two STUN servers down, gathering ends on a 20 ms timer, and launch to first
byte through a hidden Chromium page took 1.02, 1.02 and 1.19 s without the worker, and 0.26, 0.28 and 0.26 s with it. The broker tries
another relay after 1 s.

## Chromium's 500 peer connections
Over 2,000 consecutive matches Chromium collected closed connections by itself, and the uncollected count was at most 101 at the samples.
That depends on its heuristics: with 500 closed connections made at once, every match failed for the 20 s observed. A failed constructor now
runs Go's collector, allocates an untouched 256 MiB buffer to provoke V8's, and tries again. The same test then passed 5 times of 5.

## Firefox's bufferedAmount
The page closed a carrier when `bufferedAmount` passed 4 MiB, twice the credit window, which only a peer that credits unreceived data should
reach. On the `fat` profile Firefox reached it with honest peers, after 19 to 54 MB; one sample showed 146 kB buffered with 32 kB not yet
handed to SCTP. The downloads still completed, on new matches, so it first showed only as goodput (24.3 against 27.0 Mbit/s, within the noise).
Above the limit the page now compares bytes written with UDP bytes sent, from `getStats`. Headers and retransmissions count as sent, so a
hostile client can still grow the queue by a few percent of what it really receives. Browser tests now fail on any protocol violation.

## Gathering timeout
800 ms was chosen to answer before the broker's 1 s hedge. In one long Firefox run the browser paused for over a second, and the match in
progress never connected, most likely because the timer fired before the candidate event. An answer without an address wins the match and costs
the client 8 s, while a late one only loses to another relay. The timeout is now 2 s, and 600 ms after a gathering that STUN did not answer.
The broker gave that relay no further offer for 80 s. The test's clients had carried no traffic, so no bridge had confirmed the relay; with
100 kB per match it did not recur in 1,900 Firefox matches.

## Test harness
- One small JSON client drives both browsers, since the DevTools protocol and WebDriver BiDi frame commands alike, and Firefox has no Go library.
- Browsers died at random. The parent-death signal follows the forking thread, which the Go runtime had retired.
- Chromium sometimes failed to load the page with `ERR_NETWORK_CHANGED`: a new namespace's interface reports carrier up to a second late.
- Firefox ignores loopback ICE candidates, so it cannot relay in the demo without a preference. Chromium gathers nothing on a host that has only loopback.

## Datagrams in the page
A download now takes one `send` for each datagram of 1,136 bytes instead of one for 16 kB, so the page's CPU was expected to rise. It did
not: the bridge's batches keep the WebSocket events few, and a full datagram reuses one array and one bound function. The `getStats` check
of Firefox's queue went with the credit window, since a page may now simply drop what exceeds `bufferedAmount`'s limit.

The core grew by 26 kB with this and port guessing. An import of crypto/x509 in the directory package, and one of net for a single error
value, had added 67 kB more until the size test caught them. `pathfrost web` now compresses the text files, which saves 41 kB.

## Telling the volunteer the truth
- A match counted as help from the moment its data channel opened. It now counts while a bridge answers. "No reply for a few seconds" would
  be wrong, because an exchange ends with acknowledgements that get none; three unanswered datagrams 2 s apart are needed.
- An outage showed after three failed requests of 28 s each. One request that hangs is now enough. The first attempt was a 29 s timer
  alone, which never fired with a single front, because that request fails at 28 s: the outage showed after 68 s.
- Chromium keeps partitioned storage when it blocks third-party cookies, and Firefox does not. The widget tests storage itself.

The released code used 26 and 32% of a core on `good` and 77 and 95% on `fat`, in the two runs of each that reached its usual goodput;
the datagram core used 23-30% and 61-83%. With a limit of 512 KiB on `bufferedAmount`, Firefox gave 24-28 Mbit/s on `fat`, and with 4 MiB 30-37.
Through Chromium relays with a spare, the reliable carrier's stall was 0.13 s at the median and 0.50 s at p99 over 676 losses.

## The core against a plain forwarder
One client downloads through one page, with every byte verified, at a round trip of 170 ms
to the bridge. Runs alternate between the WebAssembly core and a plain JavaScript forwarder in the same page.
`good` is 12 MB over a 5 Mbit/s relay uplink, and `fat` 100 MB over 50 Mbit/s. Cells are the mean and the range in Mbit/s.
The client sent no [leading SACKs](../docs/protocol/carrier.md#sctp) in these runs, so use them only to compare the two forwarders.
[Carrier performance](../docs/performance/carrier.md#through-the-whole-product) has the product's throughput.

| Browser, profile | Runs each | Core | Plain JavaScript | Browser's CPU with the core; plain, % of a core | Host CPU |
|---|---|---|---|---|---|
| Chromium, `good` | 6 | 3.91 (3.72-4.04) | 3.87 (3.78-4.00) | 27; 20 | 46-93% |
| Chromium, `fat` | 6 | 34.9 (32.3-38.0) | 34.6 (30.3-37.7) | 74; 60 | 46-93% |
| Firefox, `fat` | 3 | 32.6 (30.0-37.3) | 34.9 (33.9-36.5) | 67; 62 | 53-78% |

## Faults, as measured for 0.2.0

| Check | Result in both browsers |
|---|---|
| 50 MB while the only relay is closed, navigated, frozen, stopped and killed in turn, behind five router types | Byte-exact. Firefox has no command to freeze a tab, so its processes are stopped instead |
| NAT class behind every router type | Correct; with UDP blocked the page says so and stops polling |
| Seven clients on one page, capacity changed from 4 to 2 to 3 | Never more than 4 matches; connected clients follow the capacity |
| `churn.yaml`: 50 MB paced at 500 kB/s through 8 Chromium and 6 Firefox relays, one lost every 12 s | Byte-exact in 102 s. Eight stalls: median 0.8 s, longest 1.1 s; host CPU 72% |
| Every server paused | The page reports the outage after 28 s |

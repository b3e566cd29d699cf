# Shedding load in the front

## Problem
At 6,000 offers a second on 8 cores the front hung. On one core, with 5,000 polls and 60,000 new clients in 8 s, it broke P6 for
21,413 offers and refused none. Three causes:

1. **The only limit counted requests.** At most 16,000 of 150,000 were ever counted: the backlog was in the run queue and in
   socket buffers, before any handler.
2. **It took its own delay for the brokers'.** Up to all three live nodes looked stalled, and 16,644 requests were sent again.
3. **Its refusal would have added load.** Requesters ignore `Retry-After`, and a client repeats an offer twice, 100 ms apart,
   after a 503.

## Design
- **The signal is scheduling delay**, measured by a goroutine that sleeps 10 ms and then yields. Without the yield it would run
  ahead of the queue. A limit on concurrent requests cannot work while a held poll costs no CPU time; it remains for memory and
  descriptors. A fixed rate would need tuning for each machine. Neither was built as the main control.
- **Each class has a small allowance** whatever the delay, so that a collector cycle or a busy host causes no refusal at low load.
- **The refusal is the protocol's unsealed one**, which clients and native and browser relays already follow. Its cost is that a
  requester moves to its next front after four refusals, not one.
- **Handshakes are refused after the ClientHello.** A semaphore around them would let slow peers hold the slots.
- **Health timeouts count steps** of 50 ms with a yield after each, so they stretch with the front's own delay.

## Measurements
One core on a shared host. The load average was between 15 and 225, and it moved the figures more than most changes did. The
changes were not measured one by one, except as shown.

| Load | Version | P6 violations | Refusal p99 in the surge (s) | Matches a second in the surge | Requests resent |
|---|---|---|---|---|---|
| 30,000 clients, alternating | Before | 18,416, 16,901, 18,415 | 27, 28, 28 | 313, 401, 349 | 5,796, 9,013, 6,906 |
| | Final | 1,575, 0, 0 | 11.8, 2.1, 1.7 | 129, 72, 143 | 0 |
| 60,000 clients | Before | 21,413, 41,485, 43,743 | 20, 28, 29 | 960, 247, 280 | 16,644, 12,127, 7,294 |
| | First version | 0 (load 15), 29,298, 23,747 | 2.1, 20, 19 | 375, 144, 96 | 0 |

Shedding lowers the match rate at these loads: a refused client returns within 10 s, the longest unsealed hint that it follows,
where a broker's sealed hint sends it away for 30 s. The old front's matches took 27 s at p99, beyond a real offer's 20 s lifetime.

With 2,000 TLS handshakes a second (RSA 2048) for 8 s, the old front completed 4,871, 4,617 and 2,721 with a median of 5 to 6 s, and
left the rest to a 10 s timeout. The first version completed 2,787, 2,051 and 1,041 with a median of 57, 66 and 300 ms, and refused
the rest with a p99 of 0.8, 0.8 and 2.2 s.

## What failed
- **Refusing polls above 1 s with a 1 to 2 s hint** sustained the overload: a refused relay returned ten times as often as one whose
  poll was held. One run refused 21,488 polls. Polls now go at 3 s, with a hint of 5 to 10 s.
- **The first version used the latest delay alone**, with a 50 ms limit. The final one decays it by 10% a sample and uses 30 ms.
  Side by side, with the change to polls: 129 violations against 1, and 160 matches a second against 75.
- **Refusals are not cheap enough.** One costs about 0.1 ms, spread over `net/http`'s HTTP/2 server with no single hot spot. Beyond
  about 10,000 a second for each free core, the backlog returns. The broker's own epoll server would be the next step.
- **Moving a request off a stalled node used up that node's only attempt.** If the other node then died, the reply was 502.

# Follow-up: where requests queue, and who gets through

## Problem
On cores of its own the front still broke P6 in one of four runs. Its core was at 100% from the surge's start, with a scheduling
delay of up to 2.3 s, and it refused resumes and even polls. The queue is the run queue plus the socket buffers behind it: an
HTTP/2 connection of `net/http` takes one frame for each turn. Two things filled the core. The `x/net` client towards the brokers
ran a second goroutine for each request, held polls included. And every refused client was back within 10 s.

## Changes
- **An HTTP/2 client on `http2.Framer`**, with one reader and one writer for each connection. `Send` is now 4% of the profile.
- **Hints from a virtual queue**: each refusal adds 2.5 ms for each core to the bound, up to 30 s. A new session follows 10 s, then
  20 s, then 30 s, and leaves a front after three refusals, so a forging front keeps it for 30 s, as before. Offers in the surge
  fell from 5,600 to 4,200 a second.
- **Passes**, below.

The first two were not measured apart. Alternating runs, one core, 30,000 clients:

| Version | Refusal p99 in the surge (s) | Matches a second | Resumes refused | Resume p99 (s) |
|---|---|---|---|---|
| Before | 2.2, 1.5, 3.4 (an earlier run: 8.2, and one P6 violation) | 339, 300, 347 | 453, 395, 409 | 19.9, 19.9, 20.1 |
| After | 0.62, 0.49, 0.43 | 686, 773, 734 | 0 | 0.83, 0.83, 0.74 |

| Also tried | Refusal p99 in the surge (s) | Matches a second | Verdict |
|---|---|---|---|
| Delay limit of 30 ms, kept | 0.51, 0.74 | 1,001, 796 | |
| 10 ms | 0.47, 0.57 | 485, 684 | Fewer matches, about the same tail |
| 3 ms | 0.57, 0.29 | 454, 435 | The same |
| 10 ms and `GOGC=400` | 0.36, 0.74 | 1,032, 523 | Within the noise, at several times the memory |
| 100 streams a connection, not 250 | 2.2 | 1,014 | The write scheduler's scan of all streams fell from 17% to 8% of the CPU time, but the tail was worse |

What remains is `net/http`'s server: about 0.1 ms for a refusal. The broker's own server would be far cheaper, but it cannot serve a
site, and a front must look like an ordinary web server. It was not tried.

## Telling a session from a newcomer
| Option | Verdict |
|---|---|
| A token or TLS session ticket that the front issues | The front could link a user's addresses |
| A clear bit, checked later by the broker | Anyone can set it |
| Forward everything, and have the broker refuse | A refusal costs more, and handshakes are not covered |
| Remember the addresses of sessions | A CGNAT mixes them with newcomers. Used for relays only, since a page cannot change its ClientHello |
| A MAC of a random nonce at the end of each ticket | Chosen. The front learns one bit |

The key follows the bridge secret, so a key in `config.toml` would go stale at each revocation. The front asks a broker for it.
Whoever can reach a broker from a trusted range with no forwarded address gets it too, and gains only priority at the front, within
the limit for a prefix. A session can hoard passes; the same limit covers that.

A client's idle connection closes after 5 minutes, so many resumes start with a handshake. The pass goes into the ClientHello's
session ID, and only after a refusal, so that the usual ClientHello is unchanged. A throwaway generator sent 5,000 recorded
ClientHellos a second for 8 s to one core, and 400 real clients without a connection resumed meanwhile:

| | Time to reach a broker, p50 | p99 |
|---|---|---|
| Without tickets | 4.6 s | 15.1 s |
| With passes, two runs | 82, 76 ms | 0.50, 0.33 s |

The other handshakes were refused with a p99 of 0.14 to 0.20 s. A first generator used real clients for the flood too, and measured
only itself: its three cores were full while the front had idle time.

## How the client amplified overload
- A refused handshake has no hint. One offer made four to each front: the preconnect and three attempts 100 ms apart. Each front now
  has a backoff, which allows 5 to 7 handshakes in the first minute however often the caller retries.
- A PING that was 0.5 s late retired the connection before its replacement existed. The front refused the replacement, so an
  established client became a newcomer. A test showed this under the race detector. The connection now stays until it is replaced.
- Clamping a long unsealed hint to exactly 10 s removed its jitter.
- Left as it is: every third unsealed refusal repeats the offer at the next front, and a reply that is 3 s late is hedged.

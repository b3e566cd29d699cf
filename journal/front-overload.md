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

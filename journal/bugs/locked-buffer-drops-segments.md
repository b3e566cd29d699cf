# The exit's locked receive buffer dropped segments inside its window

**Found by** an independent test that checked a record of clients' requests.

**Symptom.** After a bridge's pause of 48 s, audio plays for a second and stalls for another 24 to 29 s, in 8 of 8 streams. No byte is lost. Release 0.2.0 resumed within 8 s.

**Cause.** The fix for [stalled slow streams](kernel-buffers-stall-slow-streams.md) locks the exit's receive buffer at 72 KiB. Linux advertises nearly all of a buffer, and if
the segments' overhead then overflows it, enlarges it. A locked buffer drops them instead, so the origin is in retransmission backoff, and ignores the reopened window until its timer expires.

**Fix.** The buffer is locked only during each read, which is when Linux tunes it, and the lock restores its size. We paused a bridge for 48 s under 16 streams of 16 kB/s,
twice. Before, the 24 streams with writes of 320 to 1,600 bytes took 21 to 25 s to catch up. Now all 32 take 5 s, and the run whose counters we read dropped no segment.

| Attempt | Result |
|---|---|
| Set the size before `connect` | Still dropped segments in 7 of 12 cases on plain sockets |
| `TCP_WINDOW_CLAMP` of 45,000 bytes | Still dropped segments in 10 of 12 cases, and in 7 of 12 with both |
| An earlier version of the lock during reads | 1 of 8 runs still had a stalled stream, probably because the pause began during a read. That remains possible for the one stream whose system call it interrupts |
| Leave it unlocked, and restore its size after a read if it has grown | No stall in 6 runs, but the read has already advertised the larger window. A Reno origin's send buffer reached 1.16 MB instead of 0.43, and 3 of 32 origins were blocked for over 60 s |

**Cost.** Two more system calls for each read at the exit. As in 0.2.0, an unread socket that gets small segments [takes kernel memory](small-segments-keep-window-open.md) outside the bridge's budget.

**Test.** `TestUnreadSocketAcceptsItsAdvertisedWindow`, `TestReadRestoresTheInitialReceiveBuffer`.

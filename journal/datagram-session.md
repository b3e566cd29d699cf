# A session on datagram paths

## Problem
With a reliable SCTP stream under each path, one lost packet silenced a path for a round trip and shrank its window. The session could
not tell that from a lost relay. On `mobile-churn` the stall was 2.7 s at p90 and 9.7 s at p99, and the same formula with no relay loss
gave 1.5 and 4.1 s. [Mending the rules above SCTP](sctp-mended.md) brought the stall down to that control and no further.

## Decision
One layer of loss recovery and congestion control, from client to bridge. The first lab run of it, before any tuning, already decided
the comparison (one seed, native relays):

| | First release | Mended SCTP | Datagrams |
|---|---|---|---|
| `lossy-reinjection`: stall p90 with a spare; its control, s | 4.8; 2.6 | 3.0; 2.8 | 1.4; 1.0 |
| `lossy-striping`: longest wait, s | 1.9-2.6 | 1.4-2.1 | 0.84 |
| `one-relay-loss`: 10 MB, s | 34 | 30-36 | 21.0 |
| `narrow-link`: share of the link | 73-75% | 57-61% | 86% |

It has a cost on clean links. Each packet has its own tag and frame header, 24 bytes of 1,229, where a TLS record spread its overhead over
fourteen packets. Acknowledgements and TCP's own add about 1% on the relay's uplink. A download through one full relay is 4-5% slower.

[congestion-control.md](congestion-control.md) and [failover.md](failover.md) have the tuning.

## Smaller decisions
| Question | Options | Choice |
|---|---|---|
| Where packets are sealed and written | A writer goroutine per path, as before; or under the session's lock | Under the lock. Sealing and queueing never block, and a session has no goroutine left. |
| What arrived on a dead path | An acknowledgement per stream, as before; or the path's own, sent on another path | The path's own. It is exact, and needs no second kind of acknowledgement. The last closed path is kept for it. |
| The FIN | Three flags, as before; or one more byte in the sender's offsets | The byte. It is acknowledged, lost and resent like any other. |
| A receiver with no memory | Reset the stream, as before; a session-wide window; drop the packet; drop it and lower the stream's window | The last. A session-wide window lets blocked readers stall the others, and cannot be taken back once granted. Dropping alone makes the sender resend for ever, ahead of its other streams. |
| Returning idle credit | A frame and an epoch, as before; or nothing | Nothing. Memory is charged when it is used, and a window can be lowered, so credit no longer needs accounting. |
| Progress at the memory limit | None; one reserve block for a stream whose reader waits | The reserve. Without it, out-of-order data could hold a session's share while the block that fills the gap is refused. Two such blocks may exceed the node's limit, since about 770 sessions at their share could otherwise stop everyone. |
| A blocked download's buffer | 64 KiB beyond the window, as before; one block | One block. Blocked readers held 57 of 64 MiB at the bridge in that way. |
| Acknowledged bytes after `Close` | Remove the closer's timer; keep it and mark its reset | A reset with its own code, after which the reader still gets everything. The timer is still needed for a destination that never closes. |
| UDP flows | A new kind of object; a stream that also carries datagrams | The stream. Opening, limits, resets and keeping the session alive come with it. |

## Faults that the simulation found
- A path was verified by an acknowledgement that travelled on another path, and the client never sent CONFIRM on it. The session then sat
  connected and sent nothing (3 of 3,000 schedules). Verification is now checked for every path after every event.
- The bridge confirmed a path whose way back was then cut, and sent data on another, unconfirmed one. The client broke 27 s after its last byte.
  Data now needs a path that is itself confirmed.
- With that fixed, the exemption for a quick replacement still used only the bridge's window (38 s at seed 75). The first transport had the same
  hole, and its test had missed it. HELLO now says whether the client's window is recent.
- Lost bytes were not counted as waiting, so the scheduler left a wide, long path idle and resent 500 kB on a narrow one: 6.3 s for a download
  that took 4.0 s on the wide path alone.

A later run of 100,000 schedules found two more things. About one in 10,000 returned a deadline in the past: new data had cancelled the first queued copy and uncovered
one that was due, which cost a real session one extra wake-up. And two idle sessions ended 82 s into an outage, within the documented 90 s but beyond the test's 80 s,
which now applies only to sessions with traffic.

Those panics had hidden seed 86844, a real P1 fault. A relay froze for 10 s, so its round trip was 10 s, and the next path inherited that. Its first hello was lost and was not
repeated before the window ended. The inherited round trip is now at most 2 s. One seed of the 100,000 still fails, 62400: the bridge still received packets 18 s after the
test's outage began, and ended the session 62 s after it lost the path, which is 0.8 s beyond the test's limit.

# The session's structure

This entry is about the first transport, with a reliable stream under each path. [datagram-session.md](datagram-session.md) replaces it.

## Problem
Streams must survive any number of path changes, with nothing resent on the path that carried it, and the logic must be testable
under thousands of fault schedules.

## Decisions
- **One acknowledgement number per path.** A path is ordered, so a byte count acknowledges every frame on it. Acknowledgement ranges
  per stream would have made every frame type need its own.
- **Open is data.** The destination and the verdict are the first bytes of each direction, so they inherit retransmission and
  deduplication. The bridge keeps a range set of used stream IDs.
- **No session-wide window**, because a few blocked readers could fill it. Each stream has 64 KiB, and growth comes from a shared
  limit. Idle keep-alive connections would then hold that limit with credit that they never use. Overcommitting it would reset honest
  streams, so an idle sender returns its credit (RELEASE).
- **A state machine under one mutex.** The simulation drives the same engine as the goroutine shell. Mutations are applied with a
  build overlay, so the product has no test switches.

## What the tests found
The first 3,000 schedules passed. A run of 60,000 found three failures with one cause: a path that froze for 12 s before its first
acknowledgement took 12 s as its RTT, and the session broke 82 s after the outage. The RTT used for timeouts is now at most 1.2 s.
The same 60,000 then passed.

The simulation missed three faults outside the engine or between sessions:
- One byte allocates an 8 KiB block, so a few sessions could spend a node's budget. Sessions now have a share.
- A stream that was complete but unread was cancelled with its session, and a slow reader lost acknowledged bytes.
- A process paused for over 60 s started a new window. It now breaks the session on resuming. A shorter pause is still not counted:
  backdating the window could break a session that had recovered.

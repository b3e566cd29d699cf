# Forwarding carriers to their owner

## Problem
With 20 nodes and carriers landing at random, 95% of 176,000 carriers (80,000 sessions at 2.2 slots) cross to another node.
A blocked relay must not delay other sessions, and a new path should not pay another handshake.

## Options
Only the last was built; the others were rejected on these counts.

| Option | Cost |
|---|---|
| One TLS connection per carrier | two more round trips and a handshake per path, and two more descriptors per carrier: three times as many in all |
| A general multiplexer (yamux, HTTP/2) | a second window inside the carrier's, with its own buffers, updates and limit on throughput; the ingress node ends the hop protocol and starts another |
| Hop messages, unchanged, on shared links | no window of its own; an open costs no round trip |

The carrier's credits already run from the client to the owner, so an honest carrier never has more than 2 MiB queued at
the ingress node. The link reader only appends to queues. A client can return credit for bytes that it has not received,
so queues have a hard limit and a node-wide budget, and overrunning either closes that channel. The first 128 KiB of a
queue is exempt from the budget, or a few blocked carriers would get healthy ones closed.

What remains is TCP's own blocking: a packet lost between nodes delays one link for a retransmission. Four links per peer
limit that to a quarter of the channels. It was not measured with loss.

## Details that mattered
- The sender writes its own frame when the link is idle and hands over to a goroutine when it is busy, so a lone message
  pays no wake-up.
- A status frame each second detects a frozen owner in 4 to 4.5 s and says whether the peer takes sessions, so a draining
  node does not pass a new session to another draining node. In `pathfrost demo` with the owner under SIGSTOP, a new stream
  worked 3.5 s later (one run).
- Reporting the link's own error to its channels was wrong: a link closed locally gives net.ErrClosed, which the ingress
  node took for "the relay left", so it sent no "owner unreachable". Channels now get one fixed error.

## On datagrams
The credits that bounded a channel's queue went with the reliable carrier. A link now drops instead: each channel has its own queue,
served in turn, and arrivals are dropped while that queue's oldest byte is over 100 ms old. One shared FIFO was not built, because a
bulk channel would fill it and take the acknowledgements of all others with it. A byte limit alone does not work either: the 1 MiB
that a fast download needs is 13 s at 600 kbit/s. For the same reason a write shrinks from 64 to 4 KiB while writes are slow.

The link's reader hands datagrams straight to the session or to the relay's WebSocket, neither of which blocks. So a forwarded path
has no goroutine at its owner and one at the ingress node, where it had two at each, and the receive queues and their budget are gone.
Handshakes would stall that reader, and run on a few workers.

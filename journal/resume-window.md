# Two resume windows that must agree

## Problem
In a run of 80,000 sessions on a saturated network, 379 streams were reset less than 60 s after their last byte. The run kept no
session logs. Its violations, sorted by time, began 63 s after the site loss and had last bytes anywhere from 58 s before the
reset to 3 s after it. So these sessions had been timing an outage all along, while bytes still reached their applications.

Throttling the bridges' links in the lab reproduced it: 1 to 5 early resets among 48 sessions in each of four of five settings.
Each endpoint times the window itself, and congestion makes paths fail in one direction:

1. A sender kept writing to a suspect or unverified path. Those bytes were delivered and never acknowledged.
2. A client verified a new path one trip before the bridge did. If the path failed in between, the client restarted its window
   and the bridge did not. A bridge that had noticed the outage first also expired just as the client said "Connected".
3. Found later by `test/promises`: a bridge that was paused for 61 s read its sockets, took the old input for connectivity, and
   reset its destinations 123 s after the outage began.

## Options
| Option | Verdict |
|---|---|
| The bridge restarts its window at the client's HELLO | Rejected on paper. If large packets pass only upstream, it keeps destinations open for up to 60 s after the client gave up. One side has to go second |
| The bridge's window is always 8 s longer | Built. It failed the simulation's bound of 80 s for an idle session, which needs 13 s to detect an outage |
| 8 s more only while a new path has delivered its HELLO | Chosen. Ordinary outages keep their deadlines |
| No data on any unverified path | Rejected on paper: a round trip more at launch and in every stall without a spare |
| No data from 2 s into an outage until a path is confirmed | Chosen. At 170 ms a replacement arrives within the 2 s |
| The client restarts its window on the reply to a PING that follows its verification | Chosen. One PING per path, about 430 bytes |
| A pause leaves the window where it was, and paths are confirmed again | Chosen |

`TestOneWayPathsNeverBreakASessionSoonAfterItsLastByte` draws such paths. The old code fails it at its third seed (47 s).

## Wrong guesses
- That the resets came from the stopped bridge, because all that were inspected came after it. They came 60 s after the site loss.
- That a client may send once it has verified a path (53 s in the test), and that the bridge may once it has (52 s). A path can be cut
  between an acknowledgement and the PING behind it, so the bridge waits for the PING too.
- That 2 s of sending on suspect paths is harmless. With only the uplink cut, the client kept receiving and reported at 65.7 s, beyond the
  65 s deadline. Suspect paths now get 0.5 s.
- Skipping the scheduler left its pacing deadline in the past, so the timer spun. A mutation test hung on it.

## What remains
Bytes that were sent before an outage can arrive long after it, from a queue or a TCP retransmission, while nothing passes the other
way. No rule at the endpoints can prevent that within the 65 s deadline. The connection between bridge and destination is such a
queue. It explains last bytes *after* the reset, and probably a wait of 98 s on a session with two healthy paths, although that
leg was not captured. The lab's checker still counts both as violations.

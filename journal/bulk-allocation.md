# How many matches and carriers a transfer gets

## Problem
More matches help when relays are the limit, more carriers when loss is, and neither when the client's link is. Slots are scarce, and
each match discloses a relay. The client changes one number at a time and compares rates.

## Measurements
| Change | Before | After |
|---|---|---|
| Extra carriers, lossy 10 MB (no slot; up to 12 more handshakes that a censor sees) | 26.4, 24.4, 28.1 s | 22.8, 19.0, 17.7 s |
| The same in the first version | 32.9, 28.5, 36.1 s | 17.5, 17.7, 18.7 s |
| The same trial on slow, where it cannot help | 31.9, 31.9, 32.3 s | 33.9, 32.9, 32.5 s |
| Replace all slow relays at once, with three draws before backing off (`slow-relays`) | 58-84 s | 36, 53 s |
| Count a backlog's duration only to its last report (`web`, slots per session) | 2.7-3.0 | 2.0-2.4 |

## What failed
- **Judging trials by in-order payload.** It arrives in bursts, and a trial that raised the paths' rate from 400 to 650 kB/s was
  rejected. Trials now count frame bytes.
- **Giving matches back when the first expansion gains nothing.** Under loss the baseline includes a slow start with no loss yet, so
  three of 18 lossy runs took 37-40 s; this rule is the probable cause. It now applies only below 100 KiB/s. Above that, a second trial decides.
- **Telling loss from a slow relay by pauses.** A slow relay delivers evenly (pauses are about 0.2 of the time) and a lossy carrier in
  bursts (0.4-0.9), which saves the useless trial on slow. Doubling the frame size then hid the pauses, and lossy took 25-33 s until
  the threshold changed from three frame times to two. The two constants depend on each other.
- **Frequent trials on a narrow link.** The 50 MB download at 200 kbit/s took 63 matches for about 20 losses, because noise exceeds
  the required gain there. It completed in 2,750 s with 2.5 slots and a median stall of 2.9 s. Longer trial intervals did not
  help, because the narrow link was often not recognized: runs of 200 s held 2.8-4.4 slots and got 12.5-17 kB/s. Never expanding a
  transfer below 28 KiB/s gives 2.1 slots and 19 kB/s over 60 s. The full download was not repeated. The cost is that a session
  whose two relays are both that slow waits four minutes before it tries a third.
- **The pause signal at short round trips.** Below about 120 ms a pause is no longer than a frame, so lossy links got no extra carriers.
  The signal is now ignored there.

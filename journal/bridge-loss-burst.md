# Where the time goes when a bridge is lost

## Problem
With 5,000 real users on three bridges, one bridge froze and every user opened a connection 0.5 s later. The target is 2 s at p99, counted from the freeze.

| Many machines, 3214eee2; p50 and p99 in s | Fixed lines | Mobile links |
|---|---|---|
| Users of the frozen bridge | 3.2; 4.8 | 4.6; 6.3 |
| All others | 1.8; 4.5 | 2.8; 5.3 |

## The floor
240 real clients ran on loopback, with round trips of 0.14 s on fixed lines and 0.33 s on mobile links, and an origin beside the bridge. It ran once.

| p50 and the slowest, s | Fixed lines | Mobile links |
|---|---|---|
| Users of the frozen bridge | 1.02; 1.08 | 1.90; 3.19 |
| All others | 0.87; 0.93 | 1.35; 1.86 |

That is the test's 0.5 s and about three and a half round trips: the handshake, the open and the request. The front's report takes 0.3 s and half a round trip, so it hardly counts.
The distant origin adds 0.22 s. **On these mobile links even the median misses 2 s with idle servers.** The two slowest heard of the loss at 1.15 s instead of 0.55 s, as after a lost TCP segment.

## What the servers add
The other 2 to 2.5 s are the survivors' queue for CPU time. Both reported a starved CPU, not a congested link, from 3.4 s to 12.7 s.
The slowest users had their session after 3.2 to 4.4 s. The slowest of the others had lost their path to a healthy bridge, whose pongs were so late that their relays redialed.

To reproduce it, 310 real clients ran on loopback while a cgroup held each survivor to 5.6% of a core. The bridge counted its CPU time 40 times, so that it did not seem starved by its host.
The medians were then 3.3 to 7.8 s and 1.8 to 4.8 s, around those of the many machines. The handshakes' queue was empty after 1.2 s, and the rest was the event loop's run queue. The profile was flat: handshakes 26%, the loop 37%.

Three things were wrong:

- **A front refused every new session once all bridges had reported overload,** for 5 to 15 s. A relay takes the same session to the same bridges, at the cost of another handshake.
- **A front's link waited in the run queue like one carrier.** A message of the standby passes the queue on its way in and on its way out, and so do the heartbeats. A front can then take a survivor for silent. In one run 92 of about 105 arrivals went to the same survivor.
- **142 of 205 accepted connections had been closed by their relay.** They were cancelled dials, and each still got its handshake and a turn at [the gate](bridge-overload.md).

## Options
That reproduction runs near saturation on a shared host, so its spread hides any gain under a third. Cells are the median for the frozen bridge's users, in s.

| Option | Without | With | Verdict |
|---|---|---|---|
| A replacement goes to an overloaded bridge if there is no other | | | Kept. Only a test shows it; every row below has it |
| Closed connections are dropped at the accept | 4.4, 7.8 | 7.5 | Kept, since it only removes work. Its gain is not shown |
| That, and an accept waits up to 20 ms for queued handshakes | 4.3, 3.3 | 3.8, 5.6, 6.6 | Dropped: commit "Try holding relays' connections behind queued handshakes" |
| That, and overload is announced after 1 s instead of 2 to 3 | The same | 3.6, 8.3 | Dropped with it |
| The fronts' links run first | 3.6, 5.7, 7.0 | 3.4, 3.5, 7.2 | Kept, by the next table |
| That, closed connections and the early announcement, in simultaneous pairs | 5.7, 4.7, 5.2, 4.2 | 4.0, 5.0, 7.9, 3.4 | |

`bridge-load` is steadier. One core served 1,400 users while 700 arrived, with the throttle of handshakes off. The generator's link is that of a bridge, and got the priority for this trial only. The runs alternated.

| | In turn | The link first |
|---|---|---|
| New user, p50, s | 1.12, 0.56, 0.85 | 0.62, 0.31, 0.50 |
| New user, p99, s | 1.70, 0.78, 1.35 | 1.53, 0.78, 0.77 |
| New stream of another user, p99, s | 0.05, 0.03, 0.17 | 0.05, 0.03, 0.05 |
| Chat, p99, s | 1.09, 0.55, 0.71 | 0.91, 0.53, 0.53 |

Links between bridges keep their turn. They carry whole downloads, which a front's budget does not limit.

**Wrong guess: the throttle of handshakes.** It allows 250 a second for each core, which matched the wait of 3 s. But it applies only below one core, and the reproduction is that slow without it.

## Result
**The many machines show no gain.** With these changes, on other hosts, two runs gave the frozen bridge's users a p50 of 4.6 and 4.0 s and a p99 of 7.3 s, against 4.2 and 6.3 s before. All others had a p99 of 6.5 and 7.0 s, against 5.2 s.
The builds did not alternate, and the hosts vary, so a loss is neither shown nor excluded. [The scale page](../docs/performance/scale.md) has a third run, in which the bridge had announced an overload before it froze.

In `standby/bridge-freeze` the servers are idle. Its slowest first byte was 1.80, 3.35 and 1.89 s, alternating with 3.02, 3.37 and 3.01 s for 0.3.2, at 28-55% CPU. The p90 was 1.4 s against 2.5 s. The limit of 1.8 s is missed.

## Left
About 5 s after the freeze, each replaced session asks for matches of its own, in case its owner returns. Their carriers all land on the survivors. That prolonged the overload, and [has been limited](bridge-loss-clients.md).

# Failover between fronts

## Problem
A censor can make a front fail in any way, including silence, and a network change kills a connection without an event. But a
healthy long poll is silent for 20 s, and several TLS handshakes with one server name in a short time have been used to detect
Snowflake. So neither "race everything" nor "wait for a timeout" works.

## Options
| Option | Verdict |
|---|---|
| Try fronts in turn, each with a timeout | A blackholed first front costs 10 s, and a dead connection 12 s, both added to a stall |
| Send the request to the next front after a fixed delay | Duplicates every long poll, and an offer handed to the cancelled copy waits 1 s for the broker's hedge |
| Race reachability, then send once; hedge only a client's request | Chosen |

Reachability is a finished handshake or an answered HTTP/2 PING. The request and the PING leave together, so a healthy connection
costs no extra round trip. On a simulated clock the tests assert the delays exactly: 0 for a 403, a block page, a cached reply or
a reset; 1 s for a blackhole; 3 s for a front that accepts and never replies; 0.5 s for a dead HTTP/2 connection.

## Finding a dead connection
- **Periodic PINGs** (`net/http`'s `SendPingTimeout`): they also run while idle, which no browser does, and keep a radio awake.
- **`TCP_USER_TIMEOUT`**: differs on each platform, and misses a middlebox that acknowledges and drops.
- **`Expect: 100-continue`** for HTTP/1.1: no browser sends it. Not built. HTTP/1.1 falls back on the 3 s hedge, and a relay's
  poll on its 28 s timeout or the network watcher.
- **A PING with each request, and every 5 s while it waits**: chosen. Go 1.26's `http.ClientConn` cannot send one, so this uses
  the deprecated `http2.ClientConn`.

A suspect connection is redialed to the same front before any other, since a network change says nothing about the front.

## Wrong clocks
uTLS has `InsecureSkipTimeVerify`, but it checks the chain at the leaf's `NotAfter`, when an intermediate may have expired. We
check at the current time if the leaf is valid then, and at the middle of its validity otherwise. The cost is that an expired
certificate is accepted. Its holder gains what any front has: sealed messages and the client's address.

## Mistakes
- The relay's hedge delay first equalled its reply timeout. When both timers fired at once, the silent front was redialed and
  got a second 28 s: 78 s against the expected 48 s. Relays now never hedge.
- A caller whose deadline is shorter than the reply timeout would never have left a silent front. Its deadline now counts as that
  front's failure.
- A blackholed front never fails within one request; it is only overtaken. It was missing from the counts by front, which exist
  to show exactly that block, until overtaken fronts were reported as failed.

# Balancing over broker nodes

A paused node keeps its connections open, and its polls are silent anyway. Passive checks, which are all that stock nginx has,
find it after 7 s for an offer. With `max_fails=3` and little traffic nginx never marked it at all, and a test with one relay took
108 s to get two matches past a paused node; the shipped file has `max_fails=1`, with the same nodes as backups.

`pathfrost front` sends PINGs on a connection of their own. One threshold was not enough: a short one moves 20,000 held polls
on every false alarm, onto nodes that are probably just as busy, and a long one delays offers. So recent requests move after 0.5 s
and held polls after 3 s.

The first version gave each PING 400 ms and declared a node down after six misses. With 800 ms added to every round trip, all
three live nodes were down at once and the front returned 502. Now a late reply counts, the threshold follows the last round trip,
and a node is given 10 s when no other is responsive.

A resent request is the same sealed bytes, so it cannot carry the client's retry flag. The broker has to treat any offer as a
possible retry just after it loses a peer.

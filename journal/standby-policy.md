# When a client holds the standby

## Problem
A new relay takes 2 s at best, and needs a slot, STUN and a broker. In `outage-in-full-pool`, 8 of 8 chats broke. In `site-loss` the stall's p99 was 4.1-4.8 s,
although each user held 1.93 slots. [The standby](standby-carrier.md) needs no slot, but holding it costs the front requests and shows a censor traffic.

A prototype without authentication or a budget had given these stalls, as p50; p99:

| Prototype | Only relay lost | Site loss |
|---|---|---|
| No standby | 2.09; 3.89 s | 0.60; 5.12 s and 0.58; 4.72 s |
| Opened on demand | 1.10; 1.95 s | |
| Held, no spare | 0.58; 1.14 s | 0.81; 1.89 s and 0.81; 1.76 s |
| Held, and a spare | | 0.64; 2.44 s |

## Holding it, opening it on demand, or keeping a spare
`bench/standby/site-loss`: 130 mobile users, and every 13 s the busiest 15% of the relays vanish. Each row is one run of about 300 samples.
The share is the standby's part of the bytes after the start. It is high because each user loses a relay every 40 s.

| Design | Seed | Stall p50; p99; maximum | Slots | Matches | Share | CPU |
|---|---|---|---|---|---|---|
| 5081176 | 1, 2, 3 | 0.49-0.57; 4.12, 4.13, 4.76 s | 1.93 | | | 40-53% |
| On demand, when a relay is late (19cddb7) | 1 | 1.26; 2.22; 3.83 s | 0.99 | 430 | 7.3% | 53% |
| Held, and a spare (cfb567c) | 1 | 0.61; 1.85; 2.92 s | 1.91 | 633 | 1.1% | 62% |
| **Held** | 1 | 0.85; 1.76; 1.91 s | 0.98 | 431 | 7.6% | 67% |
| | 1 | 0.85; 1.65; 2.95 s | 0.98 | 433 | 8.0% | 57% |
| After the [session's later changes](fallback-paths.md): on demand | 2 | 1.27; 2.17; 3.20 s | 0.99 | 430 | 7.3% | 48% |
| Held, and a spare | 2 | 0.51; 1.34; 1.86 s | 1.91 | 632 | 0.8% | 40% |
| **Held** | 2 | 0.69; 1.39; 1.57 s | 0.98 | 424 | 7.0% | 37% |

Holding is the default. A spare doubles the slots and leaves the p99 as it is, since spares vanish with their relays. It does lower the median by 0.2 s, and the standby's bytes to a seventh.
Opening on demand adds 0.4-0.6 s to the median. Each design ran on two seeds only.
The other two remain where they fit: a metered client opens the standby on demand, and a heavy transfer keeps its spare.
A client that a front refuses keeps its spare and opens the standby on demand.

Nine smaller runs, three at a time on three cores, were discarded: 36-42% of their packets were late.

## Rules, and what was rejected
- **The standby is no match.** The rules for relays run as without it. Only the status, the choice of a session and the resume window count it.
  With no deadline, failed matches back off as for a new client, so blocked UDP costs at most 12 slots in a simulated hour.
- **A session that has never had a relay keeps the rank of a new one.** Otherwise anyone could get a resume's priority from one request to a front, and pass the queue and the limits on disclosed relays.
- **Open connections without traffic for 2 min get a spare, not a standby.** With neither, a block of the fronts would go unnoticed until the relay was lost.
- **A paced client keeps two matches.** With one, the standby would carry 25 s of each relay's 7 minutes, or 6% (*estimate*).
- **A relay that was matched before the session existed redials its owner.** The front and the broker choose bridges independently, so most first paths would be forwarded for good.
  That path is then absent for one round trip, which the standby covers.
- **A front's report of a silent owner counts only until a relay delivers,** and moves only new connections.
- **Wrong:** a standby that was still opening counted as a reason to release the spare. With the standby off, each attempt then cost a match: 6,921 in the simulation's random faults against 6,210.

## A blocked front
The standby and signaling share their fate. In `blocked-fronts`, a client's only relay dies 3 s after every front is blocked. Its held request showed the block only after up to 14 s,
and one of two clients lost its session in both runs. With a spare, it would have asked for the next relay inside the session.

| Option | Result |
|---|---|
| A request each second | Not built: 500 bytes each, six times the cost of holding |
| TCP keepalives | Not built: they report only by closing the connection, after 3 s at best, and two lost packets would close it |
| **An HTTP/2 PING after data, at most once a second** | The spare was requested 1.1-1.9 s after the block, and arrived 0.35 s later. The scenario passed on three seeds |

The request for that spare must not wait its usual second for the front, so a late ping also tells the selector of transports.
Pings cost a front 0.15 cores at 2,000 a second, and 240 bytes each, which is more than its held requests. Slots did not change (0.98).
They are a pattern that a censor can see. A CDN may take them for a flood.

Behind a CDN the check is a request, 2 s after the last response. It releases a held request that would have been renewed anyway, so the rate rises from 0.2 to about 0.35 a second (*estimate*).
In one run with ten users, whose relays died 7 s after the block, all had asked for a spare by then, against five before. The longest wait fell from over 23 s to 0.5 s.

## A throttled uplink
At 10 kbit/s a spare's offer once waited 19 s. A capture showed 14 kB of the standby's in TCP's queue: its hellos, and those of its next attempts.
The first attempt timed out at 6.7 s, a second before its response, and each further one dialed the front again.

| Version | Slowest offer | Session created | Standbys opened in the first 25 s |
|---|---|---|---|
| Before (2 users) | 9.3 s | 12.2-12.6 s | |
| No repeated hellos on a reliable carrier (6 users) | 5.2 s | 11.8-12.5 s | 3-4 |
| A further round trip of timeout for each 512 bytes due, up to four (4 users) | 5.2 s | 8.0-8.4 s for two, 12.1-12.3 s for two | 1; 4-5 |
| **One for each 256 bytes of the first request** (5 users) | 5.2 s | 8.0-8.4 s for four, 12.2 s for one | 1; 3 |

The third row also slowed the failover of uploads from a blocked front. The slowest offer is now the first, which waits for the TLS handshake.

With churn, the chat's p99 was 2.2, 7.8 and 10.1 s on three seeds. Each miss began with two rendezvous at once, which took 15-20 s where one takes 4.
With one at a time on such a link it was 2.0, 1.8 and 3.0 s.

## Load that the clients added
On many machines, 20,000 users sent 25,000 offers for spares in the 35 s after a mass loss, of which 14,400 were refused. With an overloaded owner, 6,667 users sent 420 a second for minutes.
Each followed the brokers' hint. A refused spare now backs off to 2 min if the client has a standby or an overloaded owner: at most 13 offers in five minutes of the simulation.

Each user of a lost bridge also dialed a second front at the first report of silence, because its relay had not been found live yet. It now waits until no relay can confirm the report.

## Other results
| Benchmark | 5081176 | Now | Target |
|---|---|---|---|
| `outage-in-full-pool`: broken chats, three seeds | 8 of 8 | 0 | 0 |
| Behind random ports: launch to an HTTPS response, median | 34 s | 1.9 s | 6 s |
| Launch to first byte on mobile links, p50 | 3.2-3.3 s | 1.94-1.95 s | **1.8 s** |
| `bridge-freeze`: slowest first byte | 3.03, 3.59, 3.65 s | 2.16 s (81% CPU), 2.67 s (50%) | **1.8 s** |

The bold targets are missed. A launch takes five round trips: TCP, TLS, the session's handshake, the open and the request.
After a freeze the slowest users had lost the front's report or their hello on TCP, which repeats it 0.5-1 s later. The relay now leaves the lost owner when
the successor starts, which gives the handshake a second route; before that, one run gave 2.55 s. That is within the spread of the runs.

### A second attempt at the freeze
| Step after the freeze | Least | Median in a trace of 32 users |
|---|---|---|
| The front's report | 0.3 s and half a round trip | 0.75 s for both |
| The successor's handshake | One round trip | |
| The open, and then the request | One round trip each | About 0.35 s each |

That is 1 s after a dial at 0.5 s, and the policy waits in no step. The p90 of all 90 users is 1.5 s, and the slowest have lost a TCP segment. A follow-up request a quarter of a round trip after
each of a new standby's first requests should let TCP repeat it sooner. It made no measurable difference, and is 29e6a2c8, which was reverted.

| Three seeds on five cores, host at 25-56% CPU | Slowest first byte | p90 |
|---|---|---|
| Without it | 2.18, 2.09, 2.08 s | 1.58, 1.50, 1.47 s |
| With it | 2.23, 2.32, 1.92 s | 1.62, 1.56, 1.47 s |

Only the round trip of the open can go, here and at a launch. `optimistic_connect` removes it, and changes how programs report a missing site.

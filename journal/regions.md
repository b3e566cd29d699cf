# Regions

**Problem.** A byte goes from the user to a relay and on to the owner. With both drawn from the whole world, it often crosses two oceans.

A model has users 100, 150 and 200 ms from three regions that hold 45%, 15% and 40% of the relays. Regions are 100 to 250 ms apart, and 25 ms across.

| Policy | Mean round trip, ms | Better of two paths: mean; p90 |
|---|---|---|
| Any relay, any owner | 264 | 221; 300 |
| Owner near the users | 224 | 178; 300 |
| One near relay, any owner | 255 | 190; 270 |
| **Relays in the owner's region** | 172 | 172; 225 |
| One near relay and a near owner | 210 | 125; 125 |

The pool is 87% full, so a preference for relays near the users only redistributes them. These figures are the model's.

## A relay's region

| Option | Verdict |
|---|---|
| The broker looks the address up in a country database | It needs a table from countries to regions, and the poll has already crossed the ocean |
| The operator uses geographic DNS for `relay_url` | It still works, but ties the deployment to one DNS provider |
| The relay times every front | 40 handshakes for each of about 600 starts a second |
| **The relay times one random front of each region** | Three further handshakes. The draw also spreads a region's relays over its fronts, where all used to take the first |

The timed request goes to a broker, because a CDN's edge is near everyone. The first measurement delays the first poll, since a new relay has four free slots and would soon be matched from the wrong region.
A publish does not start one: every relay would then make three handshakes within the same three seconds.

## The standby's region

If the owner's region is lost whole, the session is lost by any design. The case to protect is that its relays and fronts become unreachable, as when a censor blocks a region's networks.

| Option | Verdict |
|---|---|
| The client takes a standby front outside the owner's region | A second TLS connection for a third of the users, and it must know the regions of bridges |
| The front refuses to hold a standby for an owner in its own region | That third holds spares instead, in the same region |
| **The front sends its clients to the cells of other regions** | No change in clients, and old ones gain too |

Its price is that offers always cross a region, where two thirds would anyway. If all users come through one of three regions, the other two carry 150% of their share, which is what they are sized for.

Spares stay in the owner's region. A spare from elsewhere becomes the first relay at the next loss, and the broker cannot tell that from an offer, so soon all of a session's relays would be distant.

## On real processes

`bench/matching/regions.yaml` has the model's distances, 60 users and 40 relays. Its access links add about 8 ms to the model's figures. The host was at 31 to 57% CPU.

| Version | Mean chat round trip, ms |
|---|---|
| Servers without `region` | 260 (seed 1, earlier); 312, 283, 259 |
| With regions, as designed above | 222 |
| **Clients draw the region of their first front** | 191 (seed 1, earlier); 187, 189, 196 |

The model had assumed that users come through all regions alike. But every user of a link took its first front, which was in the nearest region, so all of them were sent to the two others.

`region-block.yaml` has a censor block whole regions, one after another. A user who keeps the standby stalls for 0.6 s, and one who loses both paths for 2.5 to 3.2 s. Each row is one run, at 42 to 58% CPU.

| Version | Longest stall in the first block | In the second | In a third |
|---|---|---|---|
| As designed above | 0.6 s | 2.9 s | 3.2 s |
| A held standby avoids the owner's region; failing clients get any cell | 0.6 s | 0.6 s | 2.9 s |
| Offers name the standby's region, with 18, 6 and 16 relays in the regions | 0.6 s | 2.8 s | |
| **The same with 16 in each, and the blocked region last** | 0.6 s | 0.6 s | |
| That network without `region` | 2.8 s, for 18 of 18 | 0.6 s | |

The runs showed three faults of the design.

- **A client that changes its front** had an even chance to land in its owner's region. So the first option of the table above was needed after all, and the directory now has the bridges' regions.
- **While the owner's region was blocked, brokers kept handing out its relays.** In a large pool the client would never have got another. After two failures it now leaves that region.
- **A relay from elsewhere could be in the standby's region.** The offer now names that region.

Two cases remain, and the second and third rows show them. If the other fronts have failed within the last minute, the standby opens in the owner's region and stays there. If only the standby's region has a free slot, the client takes it.
The final scenario has neither: it has two blocks, and room in each region. A third of the matches in these runs carry no data, since each loss in a blocked region costs two or three attempts.

The scenario of the first three rows is `region-block-scarce.yaml`. An independent run on three seeds failed its limit each time, with longest stalls of 2.2, 2.6 and 2.1 s. The median by block was 0.5, 0.6 and 1.5 s.

When one region was lost whole, servers included, only the 19 users whose owner was there stalled (one run, 11% of packets late).

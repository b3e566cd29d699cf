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

The pool is 87% full, so a preference for relays near the users only redistributes them. These figures are the model's. The lab has no delays between pairs of hosts, so its tests show
only that each choice is made.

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

# Slow fronts made clients open more connections

**Problem.** In a run with 80,000 clients and 20 overloaded fronts, the clients' connections to the fronts grew from 80,000 to 220,000. Each was a
handshake at a front that was already short of CPU. On the virtual clock, with 20 fronts, I found four causes.

| Cause | Before | Change | After |
|---|---|---|---|
| A refused standby asked the next front, and so on | 20 handshakes for one refusal | With two fronts connected, one further dial for each attempt, and none for a session that has a relay | 2, then 1 or 0 for each attempt |
| An overtaken front went to the end of the order, so each hedge dialed a new one | A new front at each hedge | A connected front that has not failed is second | 2 dials for 10 hedges |
| A request without a reply went to a further front every 3.75 s | 3 copies in 11 s | At most two reachable fronts hold it | 2 copies |
| The delay before a redial followed only the last round trip, so each slow PING caused a dial | Below | An answered late PING doubles that delay for 10 minutes | Below |

Connections to further fronts also stayed open for 10 minutes. They now close after 30 s without a request. Closing them at once would make a client whose
requests fail everywhere, as when the brokers are down, dial all fronts again at each retry.

For 40 requests, two minutes apart, each front delays its bytes by an exponentially distributed time:

| Mean delay | Dials before, after | Most connections | Mean time of a request |
|---|---|---|---|
| 0.3 s | 4, 3 | 2, 1 | 0.35 s, 0.35 s |
| 0.8 s | 11, 6 | 3, 2 | 0.87 s, 0.81 s |
| 2 s | 13, 7 | 4, 2 | 1.72 s, 1.87 s |

## What did not work

- Limiting the longer delay to 4 s, and renewing it only after a redial, left 11 dials at a mean of 2 s. With 6 s it left 10. The delay expired while it was
  preventing redials, and had to be learned again. Now every PING that would have been late renews it.
- A longer stagger for each handshake in progress was not built. A front whose name is blocked looks the same as a slow one, so a user with three of four fronts blocked
  would connect in 7 s instead of 3. A blocked front never answers late, so the rule that was chosen does not slow that failover by itself.

**Cost.** For 10 minutes after a slow answer, a dead connection is found in up to 6 s instead of 0.5 to 2 s. A session without a relay, which two fronts refuse, asks a further one only every 5 s.

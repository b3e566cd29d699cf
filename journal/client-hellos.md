# Other browsers' ClientHellos

**Problem.** The client had one ClientHello, Chromium's. A provider that dropped handshakes with an ML-KEM key share, or with the ALPS extension that only
Chromium sends, locked it out for good, while `curl` reached the same front.

## Which hellos

| Hello | Lacks | Order |
|---|---|---|
| Chromium 156 | | First: it is the most common, and a test compares it with the installed browser |
| Safari 16 | ML-KEM, ALPS and the encrypted hello; it fits one packet | Second: it passes both filters, and one that drops a hello of two packets |
| Firefox 120 | ML-KEM, ALPS and GREASE values | Third |
| Chromium without ML-KEM | | Left out: it would still have ALPS |
| A current Firefox | | Left out: it has ML-KEM, and uTLS has no profile of it |

The second and third are uTLS's profiles, unchanged. They were not compared with those browsers. The request headers follow the hello, since a CDN sees both.

## When to change

| Option | Result |
|---|---|
| Start a second handshake with another hello after 3 s | Not built. It would connect about 7 s sooner, once. But every slow or lossy link would get parallel handshakes with one name, which has been used to detect circumvention, and a 10 kbit/s uplink needs 1.5 s for one hello |
| Try all hellos at once after a reset | Not built, for the same reason |
| One hello for all servers, which moves on at each failure | Not built. A blocked name or a poisoned address fails with every hello, and would change it for the fronts that work |
| **The next dial of the same name and address uses the next hello** | Chosen. It adds no handshake |

Under either filter the client now connects after 11.2 s, of which 10 s are the first handshake's timeout. Two handshakes were dropped, one for each front.
Before, it had no connection after 60 s.

## What is remembered

An outage during a handshake looks like a filter, so over months every mobile user would drift to an old browser's hello. A second handshake with Chromium's, right
after the change, would tell the two apart, but may trigger a block of the address. So the choice expires instead: after a day, or at a network change. A filtered user
pays 10 s once a day. The state file names only the browser, since a name for the network would show where the user has been.

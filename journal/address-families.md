# Dual-stack relays, NAT64, and the class after a UDP block

## A browser relay lost its IPv4 candidate
The page answered 20 ms after its first server-reflexive candidate. If STUN over IPv4 was slower than that, the answer had only IPv6.
With IPv4 80 ms slower, Chromium and Firefox served none of six IPv4 clients (`regression/nat-dual-stack-browser.yaml`); now all six.

| Option | Result |
|---|---|
| A longer grace period | Delays every answer of a host with one family, and still fails beyond it |
| Wait until gathering completes | One blocked STUN server holds every answer until the timeout |
| Wait for the families that the previous connection had | Chosen. No delay beyond the slower family; a late candidate corrects the next answer |

## NAT64
Adding translated candidates in ICE would have left STUN, the class and port guessing without IPv4. Translating in the socket, as
464XLAT does, takes two address conversions, and every layer above sees IPv4. Assuming the well-known prefix without a DNS64 record was
rejected: on a network without NAT64, a host would claim IPv4 and waste matches.

## The class after a block
The retries of a classification back off to minutes, and `RequestRetest` ignored an unknown class. A gathering that gets a response now
restarts the classification, and its offer waits for the result. The first offer used to wait 150 ms for a class; it now waits up to
1 s, because behind one RFC 5780 server the class takes a second round trip and an offer of unknown class usually wastes a match.

That alone did not pass `udp-block-recovery.yaml`: the slowest client needed 136 s against a limit of 105. The classes were right, but
the failures of blocked clients had made the broker demote at least three of the four open relays.
The broker now demotes no relay for a client that had no mapping, and the slowest client has its first byte
2.5 s after the block.

# Reaching fronts when DNS is poisoned

## Problem
A client that had worked a minute earlier could not connect once the resolver answered `10.10.34.35` for the fronts' names,
although their real addresses were open. It dialed by name and knew nothing else. With the change, the same reproduction finishes its
download 70 ms after the start with both names poisoned; before, it failed after 30 s.

## Design
One race (`resolver.Race`) serves fronts, STUN servers and DNS over HTTPS servers. It starts the next source when the newest one
fails or is slow, and keeps the earlier ones running.

| Question | Options | Choice |
|---|---|---|
| Where do signed addresses go? | In each front's entry; one table by host name | The table. A front's entry has no room to grow without breaking the released format, and STUN and DoH names need it too |
| Should `publish` resolve the names itself? | | No. The operator's answer may be a CDN address that is valid only there, and deriving one from `listen` could reveal an origin |
| What is raced? | TCP only; TCP and TLS | Both. A poisoned public address may accept TCP and then stay silent. An attempt claims the race once TCP is up, so a slow link makes one handshake and no DNS query |
| Proxy first, as a browser does? | | After the direct attempts. `ALL_PROXY` often points at the client itself, and the broker needs the user's own address for its limits and exclusions |
| Are test ranges private answers? | | They are used but not saved: VPN clients with a virtual resolver answer from 198.18.0.0/15, and browsers work there |
| Built-in DoH servers? | | None. The operator knows which are open in a country, and each sees the fronts' names |

Lookups outlive a race. A STUN query has a timeout of a second or two, so a race that waited 2 s for a silent system resolver would
never have reached DoH; now the next race continues where the last one stopped.

## Wrong guesses
- **A valid certificate proves the address.** A CDN's old address has one and answers 404. Such an address is now demoted when its
  connection fails before any valid reply. The first version also demoted on the third unsealed refusal in a row, which would have
  closed a third of the new connections to an overloaded front.
- **The application's dialer can carry DNS.** One that only speaks TCP, or Android, which has no `resolv.conf`, cannot. When no lookup
  answers at all, the name is passed to that dialer as before.

## Refreshing an idle client
A new sealed request type would have needed public-key work at the broker and an upgrade of brokers first. The reply to an unknown
key ID already is the signed directory, so the refresh sends random bytes under key ID zero. The front can tell it from an offer, and
can replay the current directory, which it could do by dropping the request too.

## The hello
A capture of Chromium 156 differed from uTLS's Chrome 133 in two places: a GREASE value and three ML-DSA schemes at the start of the
signature algorithms, and the trust anchors extension (0xca34). The second is not inert: a server that supports it may omit
certificates that Chromium's root store holds and the system's does not. A handshake that fails with an unknown authority is therefore
repeated once without it. That case was tested only against a mock.

## Not done
The proxy settings of Windows and macOS, and proxy auto-configuration files, are not read.

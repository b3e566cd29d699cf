# Public resolvers as a fallback

**Problem.** A new user whose resolver lied could connect only if the operator had listed addresses or `doh_servers`. [An earlier decision](name-resolution.md) built in no server,
because each sees the fronts' names. But a user cannot change the operator's settings, and an address list goes stale.

| Option | Result |
|---|---|
| `init` writes default `doh_servers` | Not built. It adds 125 characters to each link, and does nothing for links that exist |
| DoH servers by name | Not built. The name needs a lookup of its own, and shows in the handshake |
| **Built in, by address, with a switch for the operator** | Chosen: three DoH servers, then TCP to the system's and two public servers, then UDP to one |

TCP is there because Russia is reported to intercept UDP to public resolvers and not TCP (net4people/bbs issue 657). Only mocks at those addresses were tested, never the real servers.

## Wrong guess: more sources cost nothing

The first version appended the seven ways to the race, a second apart. Where they were dropped, a front that merely refused connections took 10 s and more to fail, in place of one
round trip. All requests share that dial, so a restarted front would have been out of reach for as long. It showed in `doctor`'s report of a deployment with stopped fronts. Now:

- An answer that has a saved or signed address, or that came over HTTPS, ends the fallback. That also keeps the name from third parties in every ordinary outage.
- The ways are half a second apart, and a race ends when only overdue fallback lookups remain. They go on, and the next race takes their answer.

With all of them dropped, the first race for a name takes up to 3.5 s longer, and later ones no longer.

## What is remembered

The address is saved, so a restart needs no lookup. The name server that gave it goes first for other names, in memory only, until the network changes.
On the virtual clock, with only the third DoH server open, the first name takes 1 s and three dials, and the second no wait and one.

# What real CDNs require

## Problem
The documentation of Cloudflare, Fastly, CloudFront, Akamai and Bunny disagreed with the product in eight places. No real CDN was tested, before or after.
Measured before: an origin with ACME answered the visitor's server name with `internal_error` and logged nothing, and closed idle connections after 300 s.
Behind a proxy with a timeout of 15 s, `check` failed and idle relays sent two requests every 15 s.

## Options

| Mismatch | Chosen | Rejected |
|---|---|---|
| The CDN sends the visitor's name to the origin | That one name gets the origin's certificate | A default certificate tells every scanner the origin's name. A certificate for the visitor's name needs HTTP-01 through the CDN before the CDN works |
| Cloudflare reuses a connection for 900 s, Akamai for 300 s | An origin waits 960 s, and a client repeats after status 520 | A setting: no value below 900 s is useful |
| Akamai's fronting sends no server name or an unrelated one | `server_name`, in a trailing field of the directory and the link | A parameter in the URL breaks older clients, which append a path to it |
| Fastly's shield appends the edge's address | `client_address_header`. `check` forges the usual headers, since Fastly passes on a visitor's `Fastly-Client-IP` | Counting hops from the end: shielding adds a hop only at some edges. `check` does not forge `CF-Connecting-IP` |
| Fastly waits 15 s and Akamai 20 s, and a poll took 20 s | An origin asks the broker for 12 s, by a path | 12 s for all costs direct fronts 67% more polls. A field in the poll would not help older relays |
| Cloudflare closes a connection for frequent PINGs | One in 10 s to a front that the directory marks | Learning from the GOAWAY loses the resume that caused it. Cloudflare's threshold is unknown, so 10 s is a guess |
| Bot protection | Client and `check` name a challenge by its header | Nothing can solve one |
| Requests cost money | `init` prints the cost of users and relays | Defaulting `relay_url` to another front would remove the relays' second route without being asked |

## Cost
Twenty resumes in 20 s send a CDN 2 PINGs instead of 139. A dead connection to a CDN is then often found only by the hedge delay, as with HTTP/1.1,
and a lost last segment waits for TCP's timeout. Neither was measured.

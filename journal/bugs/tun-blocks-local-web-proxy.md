# `--tun` could not use a web proxy on its own host

**Found by** an independent test of `--tun`.

**Symptom.** With direct HTTPS blocked and `HTTPS_PROXY` on loopback, the client had not connected after 60 s in 3 of 3 runs. It connects without `--tun`, or with a proxy on another host.

**Cause.** Only the client's own sockets bypass the device, so the proxy's connection waits for the tunnel that needs it.

**Fix.** A [direct route](../direct-routes.md) for the proxy's upstream server. Only the user knows that address, and so decides what may bypass the tunnel.
Without one, the client logs this advice at its start.

No automatic fix is safe. Exempting the proxy would let every program that uses it bypass the tunnel. These narrower designs were analysed, not built:

| Exempt | Why not |
|---|---|
| The proxy's process, with its port closed to other programs | Its own lookups and updates, and requests on its other ports and Unix sockets, would leave directly |
| Connections to the fronts' addresses | A CDN serves other sites there, which would see the user's address. A proxy with an upstream never connects to them |
| A connection that starts with the client's own TLS ClientHello | It leaks nothing, but matches only a proxy that connects directly, which the client can do itself. A proxy that encrypts or multiplexes hides whose bytes it sends |

**Test.** `TestTUNConnectsThroughAProxyOnItsHost` connects through such a proxy, and checks that nothing else leaves the host.

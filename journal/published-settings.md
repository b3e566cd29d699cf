# Settings in the manifest, and what `publish` may claim

## Problem
With `deny_ports` added to `deployment.toml`, `publish` said "saved on 23 of 23 nodes" and the port stayed open. Settings reached a
node only through the `config.toml` that `init` wrote. Removing an entry revoked a node with no preview, and the node stayed ready.

## Which value wins
| Option | Verdict |
|---|---|
| The manifest carries every publishable key, with defaults | Rejected: the first `publish` after an upgrade would reopen ports that an operator had closed in `config.toml` by hand |
| It carries every key that `deployment.toml` sets | Built first. `trusted_fronts` is always set there, so a flag or a hand edit, which the guide had prescribed, stopped working |
| It carries a key once that differs from the generated `config.toml`, and from then on | Chosen |

This needs a record of the generated files, since they move to other hosts: `operator/installed.toml`. The same record finds the
edits that publishing cannot apply. Asking the nodes for their configuration instead would miss fronts and stopped nodes. A deployment
without the record uses the node directories that are still there; for the others every publishable key is published.

A front's list of brokers is the one such edit that does not block: revoking a seized broker must not wait for it.

## Telling a revoked node
| Option | Verdict |
|---|---|
| Send it the new manifest | It would learn the successors' link addresses and the deny list |
| Its peers say so | One seized peer could make every node unready |
| A signed list of key hashes | Chosen. It reveals only the number of nodes |

## Daily users
| Option | Verdict |
|---|---|
| A HyperLogLog sketch of keyed address hashes | A seized broker has the key, and can test a small country's sketch for an address. A CGNAT counts as one user |
| Divide sessions by an assumed number a day | The constant is unknown |
| The client marks its first offer of the day | Chosen. Anyone can inflate it, as with the other counts that clients report |

None of these was measured against real users.

## A CDN's origin
A CDN could reach a broker only in cleartext, authenticated by ranges that its other customers share. Adding TLS and secrets to the
broker's epoll server was rejected: `pathfrost front` already has TLS, ACME and failover, so it became the origin. A secret header was
chosen over client certificates because every CDN can add a header. Brokers now refuse unknown peers instead of treating them as one
private address without limits, and wide public ranges are refused wherever `X-Forwarded-For` is believed.

# Trust, revocation and how secrets reach nodes

## Problem
The first design had bridge certificates chain to the operator's root in X.509, and separately a signed directory that can
revoke a node. Three requirements pull against that: a wrong client clock must not lock a user out, a seized node must be
refused everywhere after one command, and the root key stays offline while nodes are added.

## Options
| Option | For | Against |
|---|---|---|
| X.509 root, intermediate, leaf | Stock verification | Reads the clock; needs the directory anyway for revocation; two certificates in each path handshake; two trust paths to keep consistent |
| Directory lists each node's key (chosen) | One trust path, no clock, revocation is absence | A client needs the directory before its first path |

The cost of the chosen one is covered by the first broker reply, which carries the directory when the client's version is
older. Nothing was measured here: the choice follows from the requirements.

Without expiry, a client that never hears of a revocation keeps trusting a seized node. Expiry would bound that, and would
lock out every user whose clock is wrong or who was blocked for longer than the lifetime. We kept access.

## Shared secrets
A front sends a sealed message to any broker, and a carrier lands on any bridge, so brokers share one HPKE key and bridges share
the token key. Removing a seized node from a list is therefore not enough: its secrets must change.
- Copy new secret files to each host: not one command, and needs a restart.
- Seal the secrets to each node's own key inside a signed manifest (chosen): 112 bytes per node, and the manifest can then
  travel over any link. The first idea put them in the public directory; that would have given every client the brokers'
  private addresses, so the manifest wraps the directory instead.

Only one generation of secrets is valid. Accepting the previous one for a grace period would give the seized node that same
period. The cost is that requests in flight during a revocation are retried.

## Membership
memberlist was the suggested library. The manifest already is the membership, signed, and gossip under one shared key would
keep admitting a revoked node until that key changed. Nodes pull the manifest from one random peer every 2 s over the same
mutual TLS links that they use for everything else.

## Mistakes found while writing it
- A manifest signed by a revoked key could have wrapped a newer public directory around its own node list, since versions were
  compared on the directory. The two versions must now be equal.
- An operator directory restored from a backup reuses a sequence number. Nodes ignored that manifest as "not newer" and
  `publish` reported success. Equal version with different bytes is now an error.
- go-toml stores `timeout = 30` into a duration as 30 ns without calling `UnmarshalText`. A test caught it; bare numbers now go
  through the text parser and are refused.

## Link encoding
base64url is 17% shorter than base32, but chat programs treat `_` as markup and phone keyboards change case. With base32, a
length and a checksum, the parser can drop everything else that a paste adds, including right-to-left marks.

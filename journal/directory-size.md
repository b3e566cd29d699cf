# Short links, a summary for the first reply, and 1,000 nodes

**Problem.** A study of 250 bridges and 40 fronts found three limits.

| | Before | Now |
|---|---|---|
| Link with 40 fronts | 7,420 characters; a QR code holds 4,296, or 22 fronts | 788, with names of 20 characters |
| First reply | 22.9 kB, or 3.4 GB/s in a surge | 1,097 bytes in one run; padding moves it by 256 |
| Refresh of a current directory | 22.9 kB | 406 bytes |
| Nodes in a manifest | 312, then a `cryptobyte` error | 1,024; 573 kB with 1,000 |

## The first reply

A client needs the list of bridges only to check its owner's key. It cannot know the owner in advance, since the ingress chooses it.

| Option | Result |
|---|---|
| The broker vouches for the owner | Not built: a seized broker could then pose as a bridge |
| Short hashes of the keys | Not built: 8 bytes each are 2 kB, and too few |
| Sign the directory in parts, and let the ingress choose within the client's part | Not built: it constrains the choice of owner, which regions also need |
| The owner sends the directory in its handshake | Not built: 20 fragments in place of 2, on an unverified path |
| A Merkle root in the reply, and a proof in the handshake | Not built: 256 bytes with 250 bridges, where a signed credential has 210 |
| **A summary in the reply, and a credential for each bridge** | Chosen. The directory follows inside the session |

The credential travels as the TLS handshake's OCSP staple, which every client already requests and older ones ignore. It must be as new as the summary, which keeps revocation as it was.
So a bridge that has missed a `publish`, or runs 0.3.2, fails such a client's handshake. The client then asks for the whole directory: 10.8 s to the first page in one lab run with only an old bridge.
A digest of the revoked keys in both documents would spare the first case. It was left out, since the second needs that fallback anyway.

The summary has no fronts. Forty are 4.5 kB, and any fixed four would draw every newcomer.

An owner at first skipped a directory that exceeded one control message, at about 700 bridges. A client whose fronts were blocked then never learned new ones.
A larger message would end the session of a client of 0.3.2, so the directory now goes in parts, which that client ignores.

## Links

Each front is in one link, by stride, because neighbors in `deployment.toml` often share a provider. Leaving out a `Host` that equals the URL's would save 30% of each front.
It was dropped: a stored link's file name is the hash of its encoding. A first version also took the fronts of an *older* link while no directory was known. An existing test
refused that, rightly, since a removed front may have been seized.

## Lengths

A new format version would have cut off running nodes at the first `publish`. So a two-byte length of 0xffff and a zero byte now introduce a longer one. No stored list starts that way, since no name is empty.
Anyone may send a manifest to a link port, on 512 connections. Raising that limit to 1 MiB would have quadrupled what strangers can make a node hold, so they keep 256 KiB.

In the lab, a client connected to a deployment that listed 1,000 nodes and 40 fronts, of which one bridge and one front ran. A client and a relay of 0.3.2 connected with a new link to one of 250 bridges.

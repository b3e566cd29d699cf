# One history for the manifest

## Problem

One reachable node confirmed any publish. Two copies of `operator/` on two sides of a partition could both exit 0, and one change then
[overwrote the other](bugs/two-copies-publish-during-a-partition.md). Four patches had narrowed that: a precondition in manifests signed offline, a second
publish protocol for it, a join rule for new nodes, and a step of 65,536 in the version for each revocation. None closed it.

## Design

[The protocol](../docs/protocol/directory.md#publication) is single-register Paxos in which the ballot is the manifest's version. A node still adopts the highest
version at once, and gossip is unchanged. What changed is who may sign a higher version: only a copy that a majority has promised to, and has shown nothing foreign.

| Option | Verdict |
|---|---|
| The manifest names its parent's digest, and nodes accept only a child of their own | Rejected. A lagging node cannot verify a chain that it lacks, a minority write needs a rollback that clients cannot follow, and the stored format changes |
| Vote on the manifest first, and put it in use at a commit | Rejected. A signed manifest is valid to every client, so a seized voter could spread one that lost |
| Reserve the version, then sign (chosen) | No change of the manifest's format. An unconfirmed manifest may be in use for a while, and is then superseded |
| Raft among the nodes | Rejected. Nodes hold no signing key, so they could order manifests but not merge them, and a leader is needed for a write a week |
| Revocation records alone, with secrets replaced only at the next majority | Rejected as a regression: with one node reachable, a seized bridge would keep the secret and stay in the clients' directory |
| Records, and a manifest that only revokes, numbered below the next reserved version (chosen) | It takes full effect if the copy is current, and loses to every change that the copy has missed. The record survives either way |

## Old disks

A node cannot tell a restart from a restore, so every process starts unverified. Three rules for verifying it were compared.

| Rule | Survives | After a restart of all nodes, needs |
|---|---|---|
| Hear from enough peers of any kind | One lost disk | One more than a majority |
| Hear from enough verified peers, or from all | Any number, while one holder remains | Every node |
| The same, but count at most a minority as unverified (chosen) | A minority of lost disks | Every node, or all but one if their number is even |

A node can also grant a reservation, lose its disk, and catch up from peers that have not received the request yet. The operator would count a promise that nobody
holds. So each vote carries a random ID of its process, and counts only if that process answers again after the round has ended.

## Changes of membership

The usual joint majority of old and new nodes is impossible, because a new node gets its keys from the publish that adds it. The old set suffices: a copy is refused as soon as it sees
any successor of its own manifest. One case needs more. A copy that was made during a publish counts that manifest as its own, while the original may have confirmed it and gone on with the new
nodes. Each reserved pending manifest therefore adds its set.

The nodes that a publish removes are not asked and do not vote, because one may be seized, and would learn the operator's address before it is cut off. Removing half of the nodes at once therefore needs `--skip-unreachable`.

## Wrong guesses

- A reservation first had a random ID, and spread by gossip. A restored node could then copy the loser's reservation of a version, and grant that version a second time. Now only a request that raises the version is a grant.
- A node's "caught up" was first one flag. A node that caught up among the nodes of an unconfirmed manifest could then vote among the confirmed ones. The flag is now per voter set.
- A copy first refused every foreign manifest above its confirmed one. The simulation left two of 60 seeds with no copy that could publish: the copy had reserved a higher version and was killed before sending. A foreign manifest below an own reservation cannot be confirmed, so it is now superseded.
- The record was first sent in a request of its own. A node that got only the manifest would have refused every higher one that lacked the revocation. The record is now inside the manifest.
- Nodes that start one after another stayed unverified until their next timer, so stopping one right after the start blocked publishing. A node that catches up now tells the others.

## What the tests find

`TestNoConfirmedChangeIsLostUnderRandomFaults` runs the real nodes and two copies in virtual time, with partitions, killed commands, restarts and old disks. It passed 100 seeds (`-simulation-seeds 100`).
A seed fixes the faults and delays but not the keys, so a failure may need several runs to recur. Each rule was then removed in turn:

| Rule removed | Failing seeds of 24 | Directed test that fails |
|---|---|---|
| A confirming node holds no higher reservation | 11 | `TestPublishIsNotConfirmedAfterAHigherReservation` |
| A granting node shows a manifest that was checked | 6 | None |
| Nodes that have not caught up count as possibly empty | 2 | `TestNodeWithAnOldDiskCatchesUpBeforeItVotes` |
| The same process answers twice | 0 | `TestGrantOfANodeThatThenLosesItsDiskDoesNotCount` |
| Pending manifests add their voters | 0 | `TestCopyOfAPendingPublishNeedsAQuorumOfItsNodes` |
| Records outlast a higher manifest | 0 | `TestHigherVersionDoesNotUndoARevocation` |

## Cost

A publish takes six requests to each node instead of two. Two runs with seven nodes on loopback took 0.12 and 0.35 s, on two busy cores. An operator who reaches only a minority can no longer
change settings or add a node without `--skip-unreachable`.

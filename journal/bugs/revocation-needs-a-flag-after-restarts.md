# A revocation without a majority needs a flag once the stopped nodes return

**Open.** **Found by** an independent tester of the operator's tools, 2 of 2.

**Symptom.** Of seven nodes three were down, and a bridge was revoked. With all six remaining nodes ready again, each `publish` said "unfinished" and "Publish again when more nodes answer", and no other change could be published.

**Cause.** The voters are still the seven. The revoked one is never asked, and the three restarted ones may have old disks. Those four are a majority, which may have confirmed a change that the others never saw.

**No fix keeps [the promise](../manifest-majority.md#old-disks).** Let another copy of `operator/` confirm a change on those four, and let the three return from backups. That is a minority of lost disks.
This copy and all six nodes then see what they see in the tester's case, so any rule that finishes there reverts a confirmed change here.

| Option | Verdict |
|---|---|
| A catch-up also counts for the previous voters, if its answers are a quorum of those | Safe, but they are none here: the last node to return has one silent and three unverified peers, itself included |
| A revoked node does not count as silent | Finishes, and reverts the change above. It would count a revoked node as one more lost disk, which is a weaker promise |
| Ask the revoked node | It may be seized, would learn the operator's address, and has usually been stopped |

**What changed.** The message now says that waiting does not help, names `--skip-unreachable` with the revoked node, and says that it discards nothing unless another copy has published.

**Tests.** `TestRevocationWithoutAMajorityFinishesOnceTheOtherNodesRestart` is expected to fail. `TestChangeThatOnlyARevokedNodeHoldsIsNotRevertedWithoutAFlag` is the other history.

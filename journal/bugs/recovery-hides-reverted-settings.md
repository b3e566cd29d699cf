# Recovery from a backup listed a removed front again and lifted restrictions without saying so

**Found by** an independent test of the operator's tools.

**Symptom.** After a backup, a publish removed a seized front and set `deny_list`. With the backup and a new signing key, `publish` and `--dry-run`
named only the new key. The seized front then got client requests again, and the denied destination connected (3 of 3 runs).

**Cause.** The plan was described against the backup's own manifest. The [earlier fix](recovery-hides-changes.md) fetched the nodes' manifest,
but compared only its keys, and only if its version was not lower. A copy that had revoked more nodes has the higher version, so it saw no additions.

**Fix.** The plan also lists how the directory, the link addresses and the published settings differ from the nodes' manifest, and `publish` asks on a
terminal before it reverts any. A front URL that was removed needs `--readmit`, like a revoked node. A lower version is compared too if it has a node or a revocation
that this copy lacks. Text from that manifest is escaped, since a thief may have signed it: a node name reached the terminal with its control characters.

**Limit.** A manifest does not name its ancestors, so a lower version with no unknown node or revocation counts as one; see
[two copies in a partition](two-copies-publish-during-a-partition.md).

**Cost.** A script that recovers after a thief has removed fronts must name them in `--readmit`.

**Tests.** `TestRecoveryListsEachRevertedChangeOnce`, `TestRecoveryRefusesARemovedFrontURL`, `TestRecoveryComparesALowerVersionOfAnotherCopy`,
`TestRecoveryEscapesTheTextOfAnotherSigner`, `TestRecoveryAsksOnATerminalBeforeItRevertsASetting`.

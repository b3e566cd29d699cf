# An empty broker table bound a front to its deployment

**Found by** an independent tester of the [fix for outdated tables](front-keeps-outdated-broker-table.md), which caused it.

**Symptom.** A deployment without cells was replaced by a new one on the same hosts, and the front kept its state directory. When the new one added a cell, the front stayed at 3 of 4 brokers and logged nothing. On 0.4.0 it had all four.

**Cause.** Every manifest now has a table, so every front trusted a root key and saved it. It then ignored the tables of any other. Only the section on cells says to delete that file.

**Fix.** A front ignores an empty table unless it has adopted another, since there is nothing to undo.

**Rejected.** Only leaving the empty table unsaved would miss a front that keeps running, which it can, since it has no key of the deployment.

**Test.** `TestEmptyTableBindsNoFrontToItsDeployment`.

# A failed publish was committed locally

**Found by** an independent test of the operator's tools.

**Symptom.** Undoing the edit then revoked a healthy bridge without a line in the plan, and `link.txt` named a version that no node had.

**Cause.** All files were replaced before anything was sent.

**Fix.** `pending.toml` is written before the manifest is sent, and the other files only after a member has saved it. A pending manifest may
be on any node, so it cannot be withdrawn: the next plan shows its changes again.

**Test.** `TestUnconfirmedPublishKeepsTheLinkAndIsShownAgain`, `TestPublishIsATransactionUnderRandomFaults`.

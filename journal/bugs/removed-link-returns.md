# A running client restored a removed link as the default

**Found by** an independent test of the proxy.

**Symptom.** After `links --use B` and `links --remove A`, A's next directory made A the default again.

**Cause.** Every directory was saved together with the process's own link.

**Fix.** A given link becomes the default once, and only while it is still saved. A directory is saved only for an operator that has a saved link.

**Test.** `TestRunningClientKeepsTheUsersChoiceOfLinks`.

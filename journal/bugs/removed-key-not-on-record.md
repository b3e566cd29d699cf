# A key removed in the first publish after 0.1.0 stayed in force

**Found by** an independent test of the operator's tools.

**Symptom.** Removing `allow_destinations` published nothing, and exited 0.

**Cause.** A default is published only if the old value is on record, and 0.1.0 kept no record.

**Fix.** For such a node `publish` names the keys that it cannot remove, and refuses until `--edited-on-hosts`. Publishing their defaults
was rejected: it could discard a restriction set on the host.

**Test.** `TestRemovedKeyOfANodeThatIsNotOnRecordIsRefused`.

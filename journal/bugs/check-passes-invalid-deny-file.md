# `check` passed while a bridge could not load its deny file

**Found by** an independent test of the operator's tools.

**Symptom.** With one bad line in `deny_list_file`, new entries were not in force and the bridge would not have started again, but `check` exited with 0.
It also called the publication complete after a setting had been removed from `deployment.toml`, or added where it needs an edit on a host.

**Cause.** Only an alert read the bridge's gauge. The check planned a publish without the roles' defaults, and ignored the edits that a publish cannot apply.

**Fix.** `check` reads the gauge, and plans as `publish` does. `status` still calls such a bridge ready, because it serves users.

**Test.** `TestCheckFailsOnADenyFileThatCannotBeLoaded`, `TestCheckWarnsOfRemovedSettingsAndEditsThatNeedAHost`.

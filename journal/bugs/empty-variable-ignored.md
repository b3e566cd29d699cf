# An empty variable did not override the file

**Found by** an independent test of the operator's tools.

**Symptom.** With `PATHFROST_STATE_DIRECTORY=""` the client saved its link.

**Cause.** An empty variable counted as unset.

**Fix.** It is a value for text and lists. A number or a switch has no empty value, and stays unset.

**Test.** `TestEmptyVariableOverridesTextAndLists`.

# The page made an older link the default when it switched operator

**Found by** an independent test of the client's program.

**Symptom.** With an operator's fresh link saved and another operator in use, pasting the first one's old link used the fresh link, but only until the next start.

**Cause.** The page selected the pasted text. [The same fix for the command line](older-link-while-other-default.md) had missed it.

**Fix.** The page selects the operator, and so its newest saved link.

**Test.** `TestSwitchOfTheOperatorSelectsItsNewestLink`.

# The status page showed states that were not true

**Found by** independent tests of the page.

**Symptom.** "Ready" in an outage, "Connected" for a frozen program, a stale diagnosis, a lost language and untranslated advice.

**Cause.** The page kept its last answer, and derived its texts separately from the log and the diagnosis.

**Fix.** [page-states.md](../page-states.md) has each change.

**Test.** `TestStatusPageKeepsAnOutageAndDropsItsDiagnosisAfterwards`, `TestStatusPageFollowsAFrozenAndRestartedProgram`, `TestStatusPageTakesAUserFromALinkToABrowser`.

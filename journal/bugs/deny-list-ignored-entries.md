# A deny list ignored two kinds of entry silently

**Found by** an independent test of the operator's tools.

**Symptom.** An entry after a comment that ends in U+2028, and a mistyped address such as `۱۲۷.۰.۲۰`, denied nothing while `deny_list_invalid` was 0.

**Cause.** Only a newline ended a comment. The test for a numeric last label ran on the `xn--` form.

**Fix.** A comment ends at every Unicode line separator. A last label without a letter is a mistake. Making these mistakes parse errors would
stop a bridge whose list loads today, so the parser keeps every other entry and records the first mistake. The bridge logs it and sets
`deny_list_invalid`, and `init` and `publish` refuse it. Outside comments the separators are still white space, so `port` U+2028 `22` still loads.

**Cost.** An entry after such a comment takes effect at the upgrade; older bridges ignore it. `publish` still accepts a list whose first mistake is that of the installed list,
so that an urgent change is not held up. `check` then fails.

**Test.** `TestDenyListEndsACommentAtEveryLineSeparator`, `TestDenyListReportsAnIgnoredEntryAndKeepsTheOthers`,
`TestIgnoredDenyEntryIsReportedWhileTheOthersApply`, `TestIgnoredDenyEntryStopsAPublishButNoNode`.

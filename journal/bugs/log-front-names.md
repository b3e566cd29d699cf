# The log named the fronts

**Found by** an independent test of privacy.

**Symptom.** "cannot reach a broker" listed their host names, which a censor wants and users post.

**Cause.** `FrontError` began with the name.

**Fix.** It has the front's number in the directory, as the report of `doctor` does, also at the debug level.

**Test.** `TestLogAndReportQuoteNoNameFromAnyError`.

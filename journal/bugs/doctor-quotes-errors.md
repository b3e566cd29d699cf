# The report of `doctor` could name a front

**Found by** an independent test of privacy.

**Symptom.** Behind an intercepting authority with a name constraint, it quoted the name from crypto/x509's error.

**Cause.** `summarizeError` replaced the errors that it knew, and passed all others on.

**Fix.** It passes on only errors with fixed texts.

**Cost.** An unknown error reads "the answer is not valid".

**Test.** `TestLogAndReportQuoteNoNameFromAnyError`.

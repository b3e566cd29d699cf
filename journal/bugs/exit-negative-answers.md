# The exit turned SERVFAIL, and a name without addresses, into NXDOMAIN

**Found by** a check against RFC 2308.

**Symptom.** A mail-only domain did not exist, and a caching stub then denied every type of that name.

**Cause.** Go's resolver reports both as "not found".

**Fix.** The response code is passed on. [exit-answers.md](../exit-answers.md) has the first fix, and
[exit-dns-altered-answers.md](exit-dns-altered-answers.md) what replaced it.

**Test.** `TestEmptyAnswersKeepTheirMeaning`.

# A failed ACME renewal was silent

**Found by** an independent test of deployments.

**Symptom.** The node logged nothing, and stayed ready with an expired certificate. With a full disk it discarded the one that the authority
had issued.

**Cause.** autocert renews in a timer, drops the error, serves its certificate whatever the dates, and adopts a new one only if it can be
saved.

**Fix.** When a renewal is overdue the node orders the certificate itself, logs the error, and retries as for a first order. What cannot be
saved stays in memory, and the save is retried. An expired certificate, also from a file, fails `/readyz`.

**Test.** `TestOverdueRenewalIsOrderedAndItsErrorLogged`, `TestUnsavedCertificateIsKeptAndSavedLater`, `TestExpiredCertificateIsNotReady`.

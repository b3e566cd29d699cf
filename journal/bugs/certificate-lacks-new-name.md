# `publish` accepted a name that the certificate lacked

**Found by** an independent test of the operator's tools.

**Symptom.** With `private_ca`, a new host name in a bridge's `url` locked users out, with exit status 0.

**Cause.** Only the names of the certificate's files were on record.

**Fix.** Its host names are recorded, and a new one is an edit on the host. With `private_ca`, `--edited-on-hosts` issues the certificate.

**Test.** `TestNewHostNameNeedsANewCertificate`.

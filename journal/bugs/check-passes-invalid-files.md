# `check` passed files that a node could not load

**Found by** a code review.

**Symptom.** It exited with 0 with a truncated certificate file, and never looked at `origin.secret`.

**Cause.** Nodes keep the previous content and only log the error.

**Fix.** Bridges and probes export `pathfrost_certificate_files_invalid`. A front names the setting in a header of its response to an authenticated check.

**Cost.** Each scrape reads the files. Earlier releases report nothing.

**Test.** `TestCheckFailsOnCertificateFilesThatCannotBeReloaded`, `TestOriginReportsAnInvalidSecretFileOnlyToACheck`.

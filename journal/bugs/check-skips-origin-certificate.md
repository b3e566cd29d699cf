# `check` did not test the certificate of a front behind a CDN

**Found by** an independent test of the operator's tools.

**Symptom.** `check` exited with status 0 although the certificate at a front's `origin_url` expired in two days.

**Cause.** It took its URLs from the public directory, which has no origin.

**Fix.** It tests each `origin_url` of `deployment.toml`. An expiring or invalid certificate fails. An unreachable origin, another name or an unknown issuer is a warning,
because a working origin may admit only its CDN, have a name that points at it, and use that CDN's authority.

**Test.** `TestCheckTestsTheCertificateOfAnOrigin`.

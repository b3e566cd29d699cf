# A front can be recognized, and its expired certificate is accepted

**Found by** a code review.

**Symptom.** A front's HTTP/2 settings differ from those of a default Go server. A client accepts a front's certificate however long ago it expired.

**Cause.** The front lowers the frame size to bound each connection's memory. A client's clock may be wrong, and a wrong clock must lock nobody out.

**Fix.** None for the settings. Go's default frame size would cost up to 1 MiB for each connection, and would hide nothing: `POST /v1/relay` must answer any page, so one request identifies a front.

The certificate is fixed: the directory and the link now hold the day of their signature, and a client refuses a certificate that expired before it. The date applies
only if the host's clock is outside the certificate's dates. Otherwise an operator whose clock is years ahead would lock out every client, with no way to send a correction.
It is a day, so that it does not show at what hours the operator works.

**Test.** `TestClientRefusesACertificateThatExpiredYearsAgo`. `TestWrongClockIsToleratedButWrongCertificateIsNot` holds the opposite requirement.

# A front can be recognized, and its expired certificate is accepted

**Found by** a code review.

**Symptom.** A front's HTTP/2 settings differ from those of a default Go server. A client accepts a front's certificate however long ago it expired.

**Cause.** The front lowers the frame size to bound each connection's memory. A client's clock may be wrong, and a wrong clock must lock nobody out.

**Fix.** None. Go's default frame size would cost up to 1 MiB for each connection, and would hide nothing: `POST /v1/relay` must answer any page, so one request identifies a front. A client has no trusted time to compare with, since the directory holds none. The holder of an expired certificate gains what any front has: sealed messages and the addresses that connect.

**Test.** `TestHTTP2SettingsAreThoseOfADefaultServer` and `TestClientRefusesACertificateThatExpiredYearsAgo`, both expected to fail. `TestWrongClockIsToleratedButWrongCertificateIsNot` holds the opposite requirement.

# The last response was cut by framing that the application ignores

**Found by** an independent test of the clients.

**Symptom.** An HTTP/1.0 response that named the chunked coding got a reset. Bytes beyond too small a `Content-Length` vanished before a clean FIN.

**Cause.** The proxy followed the stated framing of the last response too, in order to reset a short body.

**Fix.** HTTP/1.0 has no chunks. If the origin ends the connection, what follows the framed body is passed on. A short body is still reset.

**Test.** `TestLastResponseIsNotCutByFaultyFraming`.

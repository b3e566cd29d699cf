# `ExchangeDNS` reported its deadline as a reset

**Found by** an independent test of the library.

**Symptom.** 8 of 1,200 queries that met their deadline returned a `*ResetError`.

**Cause.** The end of the context resets the stream, and the read's error was returned as it was.

**Fix.** That error becomes an `*UnavailableError`, as for a dial.

**Test.** `TestExchangeDNSReportsItsDeadline`.

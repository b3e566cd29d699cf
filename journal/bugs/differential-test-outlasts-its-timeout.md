# The HTTP proxy's differential test outlasted its own timeout

**Found by** an independent tester, in 1 of 4 runs on an overloaded host.

**Symptom.** "blocking, early 413, origin closes, expectsContinue true: no outcome within 1m0s".

**Cause.** If the refusal precedes the first byte of an awaited body, the proxy discards that body, so that the application can finish its write and read the status. The test paced the body over 80 s, and waited for 60 s.
A pause of 150 ms before the body showed it in both such cases.

**Fix.** The test paces only the first 50 pieces of a refused upload. Its checks, its timeout and the other origins are unchanged.

**Test.** `TestHTTPOutcomeIsThatOfDirectTCPOrAnError`, which also passes with that pause.

# The HTTP proxy's differential test outlasted its own timeout

**Found by** an independent tester, in 1 of 4 runs on an overloaded host.

**Symptom.** "blocking, early 413, origin closes, expectsContinue true: no outcome within 1m0s".

**Cause.** If the refusal precedes the first byte of an awaited body, the proxy discards that body, so that the application can finish its write and read the status. The test paced the body over 80 s, and waited for 60 s.
A pause of 150 ms before the body showed it in both such cases.

**Fix.** The test paces only the first 50 pieces of a refused upload. Its checks, its timeout and the other origins are unchanged.

**Test.** `TestHTTPOutcomeIsThatOfDirectTCPOrAnError`, which also passes with that pause.

## A second race

"Go, cut head, stream resets, reusesOrigin true: the request was repeated" showed in 2 of 2 runs on another overloaded host. The test reset its stream 200 ms after the origin had sent part of a head.
If the tunnel took longer, the reset discarded that part. That is the test's case "no byte", in which Go repeats the request over direct TCP too. The fault now also waits until the proxy has read the early bytes.

For the same reason the application that abandons its body now starts its timeout of 1 s after the origin has the request. That race was read, not seen.

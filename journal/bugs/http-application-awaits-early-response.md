# An application that awaits a whole early response never gets it

**Found by** an independent tester of [the change to early responses](../http-early-responses.md), which names it as a cost. It is open.

**Symptom.** Python's `http.client` sent half of a body with a `Content-Length`, read the response of a Node.js server, and then sent the rest. That took 1 s directly, and 21 s with 0.4.0. Now it has no response within its timeout of 40 s, for status 200, 204 and 302.
So does an application that abandons its body. Chunked bodies, `CONNECT` and SOCKS5 are not affected.

**Cause.** The response's end waits for the body. After 5 minutes the application gets a reset.

**Why it stays.** This application, a paused one and one that abandons its body send the same bytes until they have the response. Each way to release it has been built, and lost or disclosed data where this one gives an error:
[with a close](http-early-close-cuts-upload.md), and [without one, with or without a search of the body](http-abandoned-body.md).

**Test.** `TestApplicationThatAwaitsAnEarlySuccessGetsIt` is expected to fail.

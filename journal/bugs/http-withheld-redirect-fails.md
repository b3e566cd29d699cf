# The redirect of a large upload became status 502

**Found by** an independent tester of [the change to early responses](../http-early-responses.md).

**Symptom.** curl and Go posted 20 MB at 250 kB/s to a stock nginx with `return 302` or `303`. Directly and with 0.4.0 they had the redirect within 0.5 s. Through the proxy they sent 8 MB, and got status 502 and a reset after 30 s (6 of 6, with no fault).

**Cause.** The proxy withheld the redirect until the whole body was sent. nginx discards a body for 30 s, and then closes.

**Fix.** libcurl and Go's client stop their upload at a redirect over direct TCP too. They get it at once, with `Connection: close`. The request's fields select only that delay and close, never where a byte goes.

| Option | Result |
|---|---|
| A close for every application, as in 0.4.0 | Not built: it cuts the uploads that Node.js continues after a redirect |
| No close and no delay | Not built: an abandoned body then discloses the next request, and [a search for it](http-abandoned-body.md) cuts valid uploads |
| The withheld redirect before the origin's reset | Go had it only after 29 s. Node.js missed the reset and reported a cut upload as complete, in 2 of 2 runs of the differential test |
| No `100 Continue` before that close | Go omitted the body that it sends directly after a 303 |

**Limit.** Another application still waits until it has sent its body, and gets status 502 if the origin closes first. [Most callers that rename these two](http-redirect-fails-for-renamed-clients.md) are recognized since.

**Test.** `TestApplicationThatStopsAtARedirectGetsItAtOnce`.

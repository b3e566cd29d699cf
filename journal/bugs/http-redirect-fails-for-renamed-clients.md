# libcurl and Go with other fields got status 502 for a redirect

**Found by** an independent tester of [the fix for wget and Node.js](http-redirect-cuts-wget-upload.md). It is a regression against eab18fc4.

**Symptom.** curl with its own `User-Agent` and `Connection: keep-alive` posted 20 MB at 250 kB/s to nginx's `return 302`. It sent 8 MB, and got status 502 and a reset after 31 s (8 of 8).
So did Go's client with its own `User-Agent`. Directly and with eab18fc4 both had the redirect within 0.5 s.

**Cause.** Neither counted as an application that stops at a redirect, so [the redirect waited](http-withheld-redirect-fails.md) for the whole body.

**Fix.** The proxy also recognizes both libraries by the order in which they write their own fields, which a caller cannot change. That is still a guess. We looked for a design without one:

| Option | Result |
|---|---|
| Deliver the withheld redirect once the origin has sent a FIN, as direct TCP does | Built, in the commit "Deliver a withheld redirect before the origin's FIN". We expected nginx to close with a FIN. It ends such an upload with a reset, so Go still got status 502 after 31 s |
| Release any early response unchanged after a silence, and reset if the next bytes are a request | Not built. It needs no library's name, and serves [applications that await a response](http-application-awaits-early-response.md). But one that pauses, continues and then abandons its body discloses its next request, and an upload that continues with a request head is cut after its complete response |
| Send the head at once, and the end with a close after a silence | Not built. A paused Node.js is as silent as a stopped curl, and [drops its upload with no error](http-early-close-cuts-upload.md) |
| Any request with `Host` first, a `User-Agent`, and `Connection` and the length after `Proxy-Connection` | Built first. Node.js writes exactly that after `setHeader` and `end(buffer)`, so it would have lost its upload |
| **Only orders that wget and Node.js do not write** | Chosen. A library that is not recognized gets an error, where the other options lose or disclose data |

Twelve variants of curl 7.88, Go, wget 1.21 and Node.js 20 ran once each against nginx, and ten against an origin that sends 303 and stores the body.
Four of five curl variants and Go had nginx's redirect within 0.4 s; one of those five did before. wget and four Node.js variants stored all 20 MB.

**Limit.** [Node.js with its own `Host`](http-redirect-cuts-node-upload-with-host.md) needed a stricter order. A libcurl caller that sets `Connection: keep-alive`, replaces both `User-Agent` and `Accept` as custom fields, and removes `Expect`, writes what Node.js writes. It waits, as does a Go program that changes `Accept-Encoding` and `User-Agent`.

**Test.** `TestOnlyLibcurlAndGoCountAsStoppingAtARedirect`.

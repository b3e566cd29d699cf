# A redirect cut the uploads of wget and of a Node.js proxy agent

**Found by** an independent tester of [the fix for withheld redirects](http-withheld-redirect-fails.md). 0.4.0 has it too.

**Symptom.** An origin answered 303 at once, and read the body. Node.js with `http-proxy-agent` and `keepAlive` sent 10 of 400 kB and reported no error. wget lost the last 0.9 of 20 MB (3 of 3 runs each). Over direct TCP both uploads arrived whole.

**Cause.** Both send `Proxy-Connection: Keep-Alive`, so the proxy took them for libcurl, and passed the redirect at once with a close. Node.js drops its upload at that close.

**Fix.** Both also send `Connection: keep-alive`, which libcurl does not. A request with it no longer counts as libcurl's, unless its `User-Agent` is curl's.

**Cost.** A program that sets both that field and its own name in libcurl got a redirect after its upload, [until the order of fields was used](http-redirect-fails-for-renamed-clients.md).

**Test.** `TestRedirectWaitsForAnApplicationThatOnlyResemblesLibcurl`.

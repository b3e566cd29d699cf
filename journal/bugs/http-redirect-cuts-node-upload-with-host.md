# A redirect cut the upload of a Node.js program that sets `Host`

**Found by** an independent tester of [the recognition by the order of fields](http-redirect-fails-for-renamed-clients.md). 0.4.0 has it too.

**Symptom.** An origin answered 303 at once, and read the body. Node.js with `http-proxy-agent` and `keepAlive` had `Host` and then `Accept` or `User-Agent` in its options, and set the length with `setHeader`.
It sent 10 to 30 of 400 kB, and 0.1 to 0.4 of 20 MB, and reported no error (4 of 4). Before that recognition all four were whole, as were the 400 kB over direct TCP.

**Cause.** The proxy assumed that Node.js writes no field between `Host` and `Proxy-Connection`, which holds only if the caller leaves `Host` to it. So it took the request for libcurl's, and passed the redirect at once with a close.

**Fix.** libcurl's length must follow `Connection`. Node.js needs the length of a streamed body from its caller, and writes its own `Connection` after all of the caller's fields.
A request with `Proxy-Connection` no longer has the order of Go's client, which does not write that field.

**Cost.** A renamed libcurl caller that sets `Content-Length` and then `Connection: keep-alive` gets a redirect after its upload.

**Limit.** Two heads of Node.js remain the same as those of libcurl and Go. With `Host` in its options and one `end(buffer)` it has libcurl's order, and sent all 20 MB to a fast and to a slow origin (4 of 4).
Without a proxy agent, with exactly Go's fields and `Connection: close`, it drops a streamed upload, as it does over direct TCP. A caller that also sets `Connection` and then the length with `setHeader` would have libcurl's order; that was not run.

**Test.** `TestOnlyLibcurlAndGoCountAsStoppingAtARedirect`.

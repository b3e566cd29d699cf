# Open: some legal behaviour of other servers fails

**Found by** an independent tester of standards, with nginx, HAProxy and nghttpx. Each showed in 4 of 4 runs. No real CDN was used, and no fix has been tried.

| Symptom | Cause | Test, expected to fail |
|---|---|---|
| One visitor's cookie of 17 kB ends a CDN's shared connection to the origin, with every user's held request. The clients repeated theirs within 60 ms | An oversized header block is a connection error, and not status 431 | `TestConnectionOutlastsARequestWithALargeCookie` |
| Signaling through a DoH server with only HTTP/1.1 never completes | A transfer cancels its duplicate queries, which closes the connection, and `dohConn` never dials again. One held fetch also delays all other queries | `TestDoHOverHTTP1AnswersAfterACancelledQuery` |
| A user whose network passes only the Firefox hello never connects to a front that selects P-256 | uTLS 1.8.2 keeps only the first share's private key (its issue 402) | `TestFirefoxHelloCompletesAHandshakeWithP256` |
| With `client_address_header = "CloudFront-Viewer-Address"`, IPv6 users get status 400 | CloudFront appends the port without brackets, which `parseHop` refuses | `TestForwardedAddressTakesCloudFrontsIPv6Form` |
| `init` accepts `https://HOST/dns-query{?dns}` in `doh_servers`, and every query gets status 404 | The template of RFC 8484 is used as a URL | `TestDoHTemplateIsExpandedWithoutVariables` |
| With `http2_max_concurrent_streams 8`, a busy standby opens about 50 connections in 15 s, against 1. A censor can detect such bursts | A full connection causes a dial, and each dial retires the earlier connections | `TestBusyStandbyMakesFewHandshakesAtALowStreamLimit` |
| With `http2_body_preread_size 0`, a client never connects | `frameJoiner` holds HEADERS for the body, which waits for a window that only HEADERS opens | `TestRequestReachesAFrontWhoseInitialWindowIsZero` |

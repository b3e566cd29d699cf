# The proxy misread some request targets

**Found by** independent tests of the proxy and of real applications.

**Symptom.** `/50%off.html` and `ws://` URLs got 400. SOCKS5 reported success for the host `dns/1/localhost`, and delivered a DNS message.

**Cause.** net/http unescapes the path, which the proxy never uses. Only the scheme `http` was accepted. The exit takes a destination with slashes for a lookup.

**Fix.** Only the scheme and authority are parsed, `ws` is `http`, and a host with a slash is refused, in `DialContext` too.

**Test.** `TestRequestReachesTheOriginAsWritten`, `TestHostWithASlashIsRefused`.

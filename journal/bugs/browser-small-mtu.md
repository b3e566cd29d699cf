# Open: a browser relay needs an MTU of 1,256 bytes

**Found by** a lab run with a censor that drops large packets.

**Symptom.** Where packets over 1,200 bytes are dropped, none of 16 matches with Chromium carried data: the DTLS handshake does not finish. With the
filter added after it, 400 small datagrams a second passed, and a third of 1,600.

**Cause.** A browser fills its DTLS flights, and its SCTP packets whenever data waits, to its own fixed size.

**Fix.** None. A page cannot set either size. Such a client needs a native relay, and the broker does not know that.
The browser's ClientHello alone has 1,228 bytes. With the client as DTLS client the browser would send none, but its SCTP would still bundle waiting datagrams into full packets. That was not built.

**Test.** `TestBrowserRelayDeliversOverASmallMTU` (tag `lab`) is expected to fail.

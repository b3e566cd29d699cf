# Open: a browser relay needs an MTU of 1,256 bytes

**Found by** a lab run with a censor that drops large packets.

**Symptom.** Where packets over 1,200 bytes are dropped, none of 16 matches with Chromium carried data: the DTLS handshake does not finish. With the
filter added after it, 400 small datagrams a second passed, and a third of 1,600.

**Cause.** A browser fills its DTLS flights, and its SCTP packets whenever data waits, to its own fixed size.

**Fix.** None. A page cannot set either size. Such a client needs a native relay, and the broker does not know that.

**Test.** `TestBrowserRelayDeliversOverASmallMTU` (tag `lab`) is expected to fail.

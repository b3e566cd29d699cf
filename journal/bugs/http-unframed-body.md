# Plain HTTP discarded an audio broadcast

**Found by** an independent test of real applications.

**Symptom.** ffmpeg sent five seconds of audio to Icecast and exited 0. A listener got 0 of 79,800 bytes.

**Cause.** The request has no length. Everything after a connection's last request was read and dropped, and then a FIN was sent.

**Fix.** A last request with no length lasts until the application closes if it has `Expect: 100-continue` or the method `SOURCE`. After any other last request, only a further request is dropped; other bytes reset the connection. Copying all that follows was rejected, because it could be a request for another host.

**Test.** `TestRequestReachesTheOriginAsWritten`, `TestBodyThatCannotBeForwardedIsAnError`.

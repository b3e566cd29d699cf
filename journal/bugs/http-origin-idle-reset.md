# An idle origin's reset failed the next request for another host

**Found by** an independent test of the clients.

**Symptom.** One host reset within 4 ms after its whole response. A PUT to a second host then failed up to 38 times in 1,000.

**Cause.** [The fix for an idle origin's close](http-origin-idle-timeout.md) covered only a FIN. A reset ended the application's connection at once, even before the response had been read.

**Fix.** The reader of the responses decides. A reset with no request unanswered is treated like such a FIN, and passed on if no request follows. After an early response it is passed on at once, because it may have cut the upload.

**Cost.** An application that is idle, or does not read, learns of a reset up to 1 s later.

**Test.** `TestRequestAfterAnIdleOriginsResetIsForwarded`, `TestIdleOriginsResetIsForwardedIfNoRequestFollows`, `TestResetAfterAnEarlyResponseIsForwardedAtOnce`.

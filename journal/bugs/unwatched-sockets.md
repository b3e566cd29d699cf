# Nothing watched a socket after its FIN or while its stream was full

**Found by** independent tests of the session, the proxy and the bridge.

**Symptom.** An abort after a half-close never reached the other end, nor did a vanished host. After 1,024 closed connections to a hung server the client refused every new one.

**Cause.** The splice learned of a socket's end only from a read or a write.

**Fix.** While it does not read a socket, it checks twice a second that the socket is connected. The check consumes no error: `SO_ERROR` would, and it gives ECONNRESET
also for a reset after both FINs, which would have turned a complete direction into a cut one. A socket that has been sent its FIN is now reset too after an abort.

The first version forwarded every such reset as an abort, and the promise check's `slow-readers` failed: a kernel forgets a closed socket after a minute and resets the next keepalive,
which over direct TCP a slow reader never sees. A reset that comes 50 s or more after the FIN now ends the stream as a close.
Those 50 s first counted from the read of the FIN, which a full stream delays, so paused readers were still reset. On Linux and behind TUN they now count from its arrival.

**Cost.** The reset follows the bytes that the aborting side had sent, so a reader that takes none gets it [late](slow-reader-reset-after-abort.md).
A real abort 50 s or more after the FIN [can pass as a close](late-abort-passes-as-close.md).

**Test.** `TestAbortIsNoticedWhileTheSocketIsNotRead`, `TestExpiryOfAClosedSocketIsNotForwardedAsAnAbort`, `TestExpiryOfAClosedSocketCountsFromTheArrivalOfItsFIN`.

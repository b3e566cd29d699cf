# A complete response was cut when the origin then reset

**Found by** an independent test of the proxy.

**Symptom.** An origin answered an upload with a whole 413 response and closed. 99 of 900 responses reached curl truncated.

**Cause.** The HTTP connection's context followed the stream's in another goroutine. The write error reached the splice first, which saw a live context and reset the stream with its unread response.

**Fix.** The context ends, with the stream's cause, before the write fails. The reproduction now truncates 0 of 300.

**Test.** `TestContextEndsBeforeWriteReportsTheOriginsReset`.

## A second cause

**Symptom.** On two saturated cores curl got 4 of about 1,800 such responses in part, with error 55. 5081176 had passed 852, so we suspected a regression, or curl itself. Both guesses were wrong.

**Measurement.** Repetition did not reproduce it: 0 of 1,800 directly, and 0 of 1,800 through the proxy. Nor did `--limit-rate`. A preloaded library that delays each of curl's sends by 10 ms, as preemption would, did:

| Route | Partial responses |
|---|---|
| Direct | 0 of 60 |
| 5081176, HTTP | 4 of 60 |
| Before the fix: HTTP; SOCKS5 | 3; 5 of 60 |
| After it: HTTP; SOCKS5 | 0; 0 of 300 |

**Cause.** curl empties its socket, and then sends if it can. Over direct TCP it cannot, because the origin does not read. The proxy discards the upload, so curl is always sending.
If the end of the response and the reset both arrive between its read and its send, it stops at the failed send.

**Fix.** The splice stops discarding, and resets such an application half a second after its last acknowledgement. Discarding during that time, as nginx does, would let a whole upload seem to succeed.

**Test.** `TestUploadingApplicationHasTimeToReadTheResponseBeforeItsReset`.

# A complete response was cut when the origin then reset

**Found by** an independent tester of the proxy.

**Symptom.** An origin answered an upload with a whole 413 response and closed. 99 of 900 responses reached curl truncated.

**Cause.** The HTTP connection's context followed the stream's in another goroutine. The write error reached the splice first, which saw a live context and reset the stream with its unread response.

**Fix.** The context ends, with the stream's cause, before the write fails. The reproduction now truncates 0 of 300.

**Test.** `TestContextEndsBeforeWriteReportsTheOriginsReset`.

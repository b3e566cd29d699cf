# A complete response was cut when the origin then reset

**Found by** an independent tester of the proxy.

**Symptom.** An origin answered an upload with a whole 413 response and closed. 99 of 900 responses reached curl truncated.

**Cause.** The HTTP connection's context followed the stream's in another goroutine. The write error reached the splice first, which saw a live context and reset the stream with its unread response.

**Fix.** The context ends, with the stream's cause, before the write fails. The reproduction now truncates 0 of 300.

**Test.** `TestContextEndsBeforeWriteReportsTheOriginsReset`.

**Later runs.** On two saturated cores, after the exit's window began to follow its reader, curl got 4 of about 1,800 such responses in part. In the three whose error was recorded,
its own send had failed at the reset, with 4 to 258 kB unread. That fits bytes which its kernel held and it did not read, but no capture shows it.
A client that reads on after a failed send got all of 555 responses, and curl with 5081176 all of 852. Those samples are too small to show or exclude a regression.

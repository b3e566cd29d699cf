# A paused upload of curl failed after 5 minutes

**Found by** an independent check of the tests of [the change to early responses](../http-early-responses.md), which had lowered curl's pause from an hour.

**Symptom.** After an early 2xx, an upload with a `Content-Length` that paused for 5 minutes got a reset. It succeeds with 0.4.0.

**Cause.** The timeout ends the hang of an application that waits for the response. It also applied to libcurl, which never does.

**Fix.** libcurl has no such timeout, as in 0.4.0. A failed stream still resets it.

**Cost.** If the origin stops reading and keeps the connection, libcurl waits for its own timeout.

**Test.** `TestEarlySuccessEndsAfterASlowUpload`, with the hour again.

# A malformed response was a bare reset, and trailers were not filtered

**Found by** a code review.

**Symptom.** `ICY 200 OK` or any malformed head reset the application with no explanation. Connection-specific fields passed in trailers.

**Cause.** Every error of the response parser ended the stream. Trailers were copied as they were.

**Fix.** A malformed head gets 502, and `ICY` is read as HTTP/1.0. Trailers are filtered like heads. A failure of the stream itself is still a reset.

**Test.** `TestResponseReachesTheApplication`.

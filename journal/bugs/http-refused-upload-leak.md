# A request went to the host that had refused the previous upload

**Found by** an independent test of real applications.

**Symptom.** nginx refused boto3's PUT before its body. boto3 reused the connection for another host, and the first host received that request with its `Authorization` and body.

**Cause.** The proxy still waited for the first request's `Content-Length` bytes, and called the connection reusable.

**Fix.** A final response that begins before the request is complete ends the connection, and says so. If it declines a request that still awaits `100 Continue`, no body byte is forwarded. An early 2xx does not stop the body, since a streaming origin may want it.

**Cost.** One more connection after an early response.

**Test.** `TestRequestAfterARefusedUploadDoesNotReachTheFirstHost`.

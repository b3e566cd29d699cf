# The proxy's `Connection: close` cut uploads with no error

**Found by** an independent tester of the connectors.

**Symptom.** An origin answered 202 early and stored the body. A pause of the client for 25 s cut 20 of 24 uploads of Node.js, which had not paused. A pause of Node.js lost half of 2 MB. Go with `Expect: 100-continue` sent 0 bytes, with no pause. None reported an error, and all were whole over direct TCP.

**Cause.** The proxy added a close to every early response, and completed the response after 20 s of silence. Go omits an awaited body at the close in the head. Node.js stops at the response's end.

**Fix.** [A response that accepts an upload gets no close, and no timer completes it](../http-early-responses.md). Not counting the client's own pause, as the report proposed, would have fixed one of the three.

**Cost.** An application with a `Content-Length` that waits for the whole response before it finishes its body gets an error.

**Test.** `TestEarlySuccessEndsAfterASlowUpload`, `TestEarlySuccessFailsWhenTheUploadStalls`, `TestHTTPOutcomeIsThatOfDirectTCPOrAnError`.

# A mock front answered a canceled request

**Symptom.** `TestFailedFrontIsPassedOverAndLastSuccessRemembered/no_reply/http/1.1` failed about once in 116 runs on a loaded host. It did not fail in 2,700 runs on a quiet one.

**Cause.** At its timeout the client sends TLS's close_notify, and then closes the socket. Between the two, the mock's handler saw its context end and returned, so `net/http` sent an empty 200.
The client's `roundTrip` prefers a response that is ready to the cancellation. The front then failed at the stage "reply", and not at "request".

| Forced delay | Failures in 100 runs |
|---|---|
| Before the socket's close | 0 |
| There, and after `cancelRequest` in `net/http` (`go test -overlay`) | 100, with the stage "reply" |
| Both, and the mock aborts the handler | 0 |

**Fix.** The mock aborts a canceled request. The product is unchanged: either way the front has failed.

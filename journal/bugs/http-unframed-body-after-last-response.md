# A body without a length was dropped if only the origin closed

**Found by** an independent test of the clients.

**Symptom.** curl's broadcast to Icecast, which has no `Connection: close`, reached no listener, and curl exited 0.

**Cause.** The first fix looked only at whether the request was the last. Here the response was, and the audio was discarded as further requests.

**Fix.** An announced body is forwarded once the response turns out to be the last. Other bytes that are no request cause a reset.

**Test.** `TestUnframedBodyAfterTheLastResponseIsForwardedOrReset`.

# The HTTP proxy dropped acknowledged requests at the application's reset

**Found by** following up an untested suspicion. An independent test of the client also found it after an ordinary close: of 200 pipelined requests the origin
got 129 or 130. With the fix it gets all.

**Symptom.** An application sent requests, waited for their TCP acknowledgement, and reset the connection or half-closed inside a body. In 25 of 92 such connections the origin missed
whole requests, or up to 437 kB. Direct connections and SOCKS5 lost nothing.

**Cause.** There were three.

- `Drain` waited for the stream, but not for the bytes that the request parser still held.
- After the reset no response can be forwarded. The parser took that for the origin's end, and discarded the remaining requests.
- A cut body reset the stream at once, which discards what the exit has not acknowledged.

**Fix.** After the application's reset, requests for the current origin are forwarded without their responses, and `Drain` waits for the parser. A cut body drains the stream before it resets it.
A malformed body of an application that is still sending gets its reset at once, as before.

Requests that need a new stream are still dropped: they must wait for the earlier responses, and a disconnect cancels a dial, as it does the first.

**Cost.** If the origin has stopped reading, an application that half-closes inside a body gets its reset [late](late-reset-of-a-blocked-reader.md).

**Test.** `TestRequestsPrecedeTheApplicationsReset`, `TestRequestForAnIdleOriginPrecedesTheApplicationsReset`, `TestRequestsPrecedeTheResetForAFINInsideABody`.

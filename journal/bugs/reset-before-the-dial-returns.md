# A destination that wrote and reset at once was reported as unreachable

**Found by** an independent test of the proxy.

**Symptom.** A server accepted, wrote a refusal such as a 503, and reset. About one application in twelve got "host unreachable" (502, or SOCKS5 reply 4) and none of the bytes.
With data sent behind the proxy request, another third got the success reply and a reset, without the bytes.

**Cause.** Two places dropped what had arrived. `net.Dialer` reads `SO_ERROR` when its goroutine runs again, takes a reset that has arrived by then for a failed handshake, and closes the socket.
The proxy reset both sides if the stream refused the early data.

**Fix.** On Linux the exit waits for the handshake itself, and reads its result from `TCP_INFO`, which leaves the reset pending behind the bytes. Keeping a duplicate of the dialer's
descriptor would have doubled the descriptors of pending dials, and shown the consumed reset as EOF. The proxy leaves a failed stream to the splice.

**Cost.** A few more system calls for each dial. A bridge on another system keeps `net.Dialer`.

**Test.** `TestDialKeepsTheBytesBeforeAnImmediateReset`, `TestRefusedEarlyDataKeepsTheDestinationsBytes`.

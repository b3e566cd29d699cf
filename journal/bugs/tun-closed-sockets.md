# Streams of closed sockets stayed open behind TUN

**Found by** an independent test of the TUN device.

**Symptom.** After 1,030 requests to a server that neither replied nor closed, no TCP or DNS worked, even 15 minutes later.

**Cause.** A FIN does not tell a close from a half-close, and nothing probed the socket afterwards.

**Fix.** The stack sends keepalives after the application's FIN. gVisor answers the resulting reset with the state CLOSE, which now counts as disconnected.

**Test.** `TestTUNEndsTheStreamOfAClosedSocket`.

# A stalled interface blocked the whole client

**Found by** an independent test of the Go API.

**Symptom.** When an interface stopped sending during an upload and kept its queue, the client did not move to a working network. The stream broke
unreported, and deadlines, `Status` and Ctrl-C hung.

**Cause.** Queued packets count against a UDP socket's send buffer, so `WriteTo` blocks once about 92 are queued. It ran under the session's mutex,
for which the manager waited under its own.

**Fix.** `Socket.Send`, which clients and native relays use for every packet, writes with a deadline of 2 ms, twice, and then drops packets for 50 ms.
A non-blocking system call would not cover Windows or a socket from `Config.Network`, and a queue with a goroutine would lose the error that tells a
missing route.

**Cost.** One deadline update for each packet. A stalled socket still delays its session by 4 ms in every 54 until its path closes. A full send buffer
is now loss instead of backpressure.

**Test.** `TestSendDoesNotWaitForAStalledInterface`.

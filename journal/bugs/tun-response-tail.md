# A slow reader that wrote lost the end of a response behind TUN

**Found by** an independent test of the TUN device.

**Symptom.** The last 70 to 120 kB were missing, and the application read EOF.

**Cause.** The device took a writable socket for an empty one, but gVisor's is always writable after `CloseWrite`. It closed with bytes queued, and the next heartbeat discarded them.

**Fix.** After `CloseWrite` it waits for a state in which the FIN is acknowledged. Waiting while the state is FIN-WAIT-1, CLOSING or LAST-ACK was tried first, and lost 30 kB: gVisor enters those only when it sends the FIN.

**Test.** `TestTUNDeliversTheEndOfAResponseToAReaderThatWrites`.

**What remains.** A server that closes with bytes in its own send queue discards them when a heartbeat arrives. With 2 MB, a reader of 200 kB/s and heartbeats from 5 s on, a direct connection lost 978 to 991 kB and the tunnel 338 to 483 kB. Through the tunnel that was exactly what the server's kernel had never seen acknowledged. Larger buffers would hide that, but they starve slow readers of backpressure. Linux reports the reset to the heartbeat's `send`, so the next read is EOF, directly too.

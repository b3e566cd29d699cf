# A slow reader that wrote lost the end of a response behind TUN

**Found by** an independent test of the TUN device.

**Symptom.** The last 70 to 120 kB were missing, and the application read EOF.

**Cause.** The device took a writable socket for an empty one, but gVisor's is always writable after `CloseWrite`. It closed with bytes queued, and the next heartbeat discarded them.

**Fix.** After `CloseWrite` it waits for a state in which the FIN is acknowledged. Waiting while the state is FIN-WAIT-1, CLOSING or LAST-ACK was tried first, and lost 30 kB: gVisor enters those only when it sends the FIN.

**Test.** `TestTUNDeliversTheEndOfAResponseToAReaderThatWrites`.

**What remains.** A server that closes with bytes in its own send queue discards them when a heartbeat arrives. With 2 MB, a reader of 200 kB/s and heartbeats from 5 s on, a direct connection lost 978 to 991 kB and the tunnel 338 to 483 kB. Through the tunnel that was exactly what the server's kernel had never seen acknowledged. Larger buffers would hide that, but they starve slow readers of backpressure. Linux reports the reset to the heartbeat's `send`, so the next read is EOF, directly too.

We checked that again with 4 MB, in one run. Direct TCP read 1.1 MB and TUN 1.5 MB, and each had a failed `send` and then EOF. SOCKS5 read 2.6 MB and then a reset.
Which call gets the error depends only on the order of the application's calls, and a second reset reaches a closed socket. The exit cannot hold the heartbeat back either:
the server's FIN waits behind the queued bytes, so it looks like a server that needs the input. The application gets an error from one of its calls, as it does directly, so this stays a limit.

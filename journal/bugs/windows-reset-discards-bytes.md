# On Windows a reset discards a slow reader's bytes

**Found by** a code review.

**Symptom.** After an abort or a break, the client waited 500 ms and reset the application's socket. That discards the send queue, and on Windows also what the application has received but not read.

**Cause.** The splice had no query of the send queue on Windows.

**Fix.** It now reads `SIO_TCP_INFO`, and starts the 500 ms only when nothing is in flight and the application's window is open. This compiles, and has not run on Windows.

**Limit.** What is in the application's own receive buffer after those 500 ms is discarded, as it is by a reset over direct TCP. A sender cannot see that buffer:
the window is announced only in steps, and `GetPerTcpConnectionEStats` needs an administrator. A complete direction ends in a FIN and is not affected, unless its sender also aborted.

**Test.** None, because CI has no Windows.

# Ctrl-C hung while connections were opening

**Found by** an independent test of the TUN device.

**Symptom.** 13 of 25 stops had not ended after 11 s. `mobile` has the same code.

**Cause.** The stack was closed before its handlers had returned. One whose dial had just succeeded began a handshake that nothing would finish.

**Fix.** Endpoints are aborted until the last handler returns, and only then is the stack closed.

**Test.** `TestStopEndsAHandshakeThatBeginsAfterIt`.

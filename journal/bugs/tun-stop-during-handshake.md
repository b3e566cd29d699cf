# A stop sent no reset to a connection that had just opened

**Found by** CI's lab tests, run under load.

**Symptom.** In 1 of 6 runs of `TestTUNTakesTheWholeHostAndNeverLeaks`, a connection opened just before Ctrl-C ended with ECONNABORTED instead of a reset. That error
comes from the cleanup of a Linux host. Behind `mobile` there is no such cleanup, so the application would get no error.

**Cause.** The application is connected once it has the SYN-ACK. Until the stack has read its ACK, gVisor's `Abort` closes the endpoint and sends nothing. The failed run left no packet trace,
so this cause fits it and is not proved.

**Fix.** A stop lets such handshakes finish, and then resets them.

**Cost.** A stop takes up to 1 s longer if a handshake never finishes.

**Test.** `TestStopResetsAConnectionWhoseLastACKIsQueued`.

# Two simultaneous starts left two clients

**Found by** an independent test of the proxy.

**Symptom.** Both kept running in half of the trials.

**Cause.** Each looked for the launch file before either had written it.

**Fix.** A process holds `status.lock`. Another waits for its page, or for the lock.

**Test.** `TestSimultaneousStartsLeaveOneDesktop`.

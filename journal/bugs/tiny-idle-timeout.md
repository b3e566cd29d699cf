# With a tiny `IdleTimeout`, dials on an open Client returned `net.ErrClosed`

**Found by** an independent test of the library.

**Symptom.** With `IdleTimeout: 1`, 9 of 10 dials failed.

**Cause.** The policy found the timeout over between a dial's request and the creation of its stream, and went idle.

**Fix.** An idle timeout now first asks the brokers, and the client goes idle only at their answer, which is a separate step. That change had no test for this case.

**Test.** `TestDialsSucceedWithATinyIdleTimeout`.

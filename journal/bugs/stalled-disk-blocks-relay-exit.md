# A slow disk kept a native relay from exiting

**Found by** an independent tester of the clients and connectors.

**Symptom.** With each `fsync` delayed by 20 s, the relay exited 80 s after SIGTERM, and not within 5 s (2 of 2).

**Cause.** The goroutine that reports the status saved `usage.json` itself, and `Run` waited for it without a limit.

**Fix.** The usage goes through `statefile.Saver`. That alone was not enough, since each state file has a flush of 10 s. `Run` now abandons all of them 4.95 s after the signal.

**Limit.** The tester's script waits for `strace`, which holds the delayed thread, and so still shows 20 s. The trace has `exit_group` at 4.95 s.
A thread that is in the kernel's own `fsync` would delay the end of the process likewise.

**Cost.** A write that is unfinished by then is lost, as in a crash.

**Test.** `TestStalledDiskDelaysNeitherTheStatusNorTheExit`.

# The exit discarded input at line rate

**Found by** an independent test of the new ending rule.

**Symptom.** With `session_max_mbit = 8`, eight aborted downloads made the exit take 2 GB in under 5 s.

**Cause.** While it delivers a failed stream's last bytes, the splice [discards the socket's input](full-close-deadlocks-writing-reader.md). That loop had no pacing.

**Fix.** A session's discards share a limit equal to its download rate, which includes its fair share of an overloaded bridge.

**Test.** `TestDiscardedInputIsPaced`, `TestDiscardsOfASessionShareItsDownloadRate`.

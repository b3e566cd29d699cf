# A test's idle carriers timed out on a starved host

**Found by** repeating tests under CPU load.

**Symptom.** `TestEveryGenerationReachesEverySession` failed at times on starved cores.

**Cause.** The test was wrong. It opens carriers long before it uses them, and a bridge closes a carrier that gets no channel within `firstChannelTimeout`.

**Fix.** The test stops that timer for its idle carriers. With a stall of 46 s the old test failed and the new one passed. It also passed 90 of 90 runs.
One earlier failure, "owner unreachable", was not explained and has not recurred.

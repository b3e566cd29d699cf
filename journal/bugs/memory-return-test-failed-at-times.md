# The test of returned memory failed at times

**Found by** repeating the session's tests under the race detector.

**Symptom.** `TestMemoryAboveTheShareIsReturnedAfterFiveMinutesWithoutProgress` found memory still short after six minutes in 7 of 89 runs.

**Cause.** The test was wrong. Its 200 streams need more than twice the budget. After five minutes about 125 are reset. The others can then take that memory and make
progress with it, which rightly gives them five minutes of their own. Depending on the goroutines' order up to 78 do, and they fill the budget again.

**Fix.** With the same workload, the test accepts a shortage after six minutes only if every remaining stream has made progress since the first resets, and none after eleven.
A review showed that this passed if a timeout only renewed the time of progress, so the test also counts the resets. Before that addition it passed 150 of 150 runs.

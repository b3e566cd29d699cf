# Open: one download can pause for over 20 s on a bridge with 10% loss

**Symptom.** `regression/bridge-random-loss.yaml` allows a download 20 s without a byte. It failed once in CI with 24.2 s. No stream broke.

| Build | Runs at 51-74% CPU | Over 20 s | Median of the runs' longest waits, at 51-54% CPU | Longest |
|---|---|---|---|---|
| 3214eee2 | 53 | 1 | 3.6 s | 49.6 s |
| 421b2afb | 97 | 0 | 4.0 s | 15.6 s |

**What the run with 49.6 s shows.** One download of six paused. The longest wait of any chat was 1.2 s, and of any request 2.7 s, so its session worked.
Overload control had ended 19 s into the run.

**Wrong guess.** The late changes to pacing and probes were suspected, but the earlier build has the same tail.

**Unconfirmed guess.** The origin's connection crosses the lossy link too, and its TCP doubles its timeout after each lost repeat. The waits of 3.3, 13, 24 and 50 s are near such a series.
The exit's small window may make those timeouts more frequent. A capture at the exit, beside direct TCP on that link, would tell.

**Test.** The scenario is unchanged, and fails in about 1 of 75 runs.

# One session's many opens paused the audio of all other users

**Found by** an independent tester of [the loop's classes for dials](../bridge-setup-bursts.md).

**Symptom.** A bridge had an eighth of a core and 150 users, of whom three quarters received audio or a paced download. One further client opened 1,000 connections at once, which its limits allow. The others' transfers stopped for about 3 s, and their opens waited up to 4 s.

**Cause.** All dials waited in one queue, and any waiting dial counted as a burst, which suspends downloads and accepts. That is meant for many users with one open each.

**Fix.** Only 16 dials of a session wait in that queue. Further ones have a class of their own with half the weight, which is no burst.

| Version | Longest gap in the others' transfers, s | Their opens at p99, s | The last of the 1,000, s |
|---|---|---|---|
| Before the classes | 2.3, 2.1, 1.8, 1.4 | 2.7, 3.1, 1.8, 1.8 | 3.2, 3.5, 2.7, 2.2 |
| With the classes | 3.8, 3.2, 2.7, 2.9 | 4.0, 3.4, 1.9, 2.3 | 4.4, 3.6, 2.4, 2.5 |
| With the fix | 0.6; under 0.5 in the other three | 0.4 in each | 3.8, 4.6, 4.3, 2.9 |

Each figure is one burst. The builds ran side by side on a busy host, each bridge on a core of its own beside seven busy processes.

**Cost.** The busy session's own opens take longer on a bridge that is short of CPU, and wait while other users have a burst.

**Test.** `TestOneSessionsManyDialsDelayNoDownloadAndNoOtherDial`.

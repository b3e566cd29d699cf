# A late process blamed its healthy peers

**Found by** a code review. An independent tester of overload showed the front's case.

**Symptom.** A front with a thirteenth of a core told its 400 clients that their only bridge was silent, and 29 to 92 opened a second session.
A bridge or gateway that was itself 1.5 s late closed its links to all brokers.

**Cause.** A goroutine counted the front's ticks while the event loop had not read the heartbeats. The broker links' timeout ran while the process was paused.

**Fix.** The front counts a tick on its event loop, behind the reads. Broker links use the front's timeout in steps, now `backoff.StartTimeout`.
Links between brokers keep their timeout: a paused broker must discard what waited in its sockets.

**Tests.** `TestBacklogOfTheEventLoopIsNoSilenceOfABridge`, `TestPauseOfThisProcessKeepsItsLink`.

# A dial that began during throttling outlasted the resume window

**Found by** the outage matrix of an independent test of the session layer, as part of [an earlier bug](resume-grace-too-short.md).

**Symptom.** A link was cut for 30 s and then policed to 1 kbit/s, for 56-59 s in all. Although it recovered within the window, 14 of 48 downloads broke, and 13 of 48 in a repeat.

**Cause.** All requests to a front wait for one dial. Its TLS handshake lost packets at the policer and stayed in TCP's backoff for seconds after the recovery.
After a full outage the first STUN reply restarts the request, but STUN's small packets can pass a policer.

**Fix.** A request knows when its session breaks. If it still waits for a dial 6.5 s and 3.5 s before that, and the newest dial is 2 s old, a parallel one starts.
The first that succeeds serves every waiting request and cancels the others, so no offer is sent twice. Now 0 of 48 downloads break.
If the link recovers to only 64 kbit/s after 50-56 s, 0 of 48 break, against 5 of 96. Load averages were 140-190 on 32 cores.

**Rejected.** Restarting the request at those times also broke none, but discards a handshake that is only slow. Repeating every slow dial would multiply an overloaded front's
handshakes, and a censor can detect bursts of them.

**Wrong guess:** that TCP alone caused the 12 s seen after the lab's `throttle`. That link finishes its current packet at the old rate, which takes 12 s at 1 kbit/s. Use `bucket` to measure a recovery.

**Cost.** Up to two more handshakes with each front, for a session that is about to break.

**Test.** `TestStalledDialIsRepeatedBeforeTheResumeDeadline`, `TestRefusedParallelDialDoesNotEndTheFirstDial`, `TestOnlyARequestDuringAnOutageHasAResumeDeadline`.

# A reopened path kept a lost relay for 6 s

**Found by** `regression/client-idle-replacement` on saturated cores, with 797 bytes a second against a limit of 795.
The capture showed a client that attached a new path over a killed relay which its owner had already lost, and repeated the padded hello for 6 s: about 12 kB.

**Cause.** The client opens a path over such a relay while no match works. Probably its only other path was suspect for a moment; the policy's simulation shows that sequence.
The rule that releases a lost relay early applied only while the path waited to be opened.

**Fix.** The rule also applies to a path that has not been verified since its predecessor ended.

**Cost.** None measured.

**Test.** `TestPathOpenedInAShortOutageDoesNotKeepALostRelay`.

**Left.** This was the one failure of 16 runs that shared two cores with 60 busy loops. With those loops at nice -5, 5 of 16 runs took 850 to 1,186 bytes a second for other reasons.
Processes then wait up to 0.8 s for a core, which their peers cannot tell from loss. They repeat hellos, probes and DTLS flights, and request a second match beside a slow one.
Repeated hellos and padded probes were 6 to 24 kB of such a run, and the worst four would exceed the limit even without them, so their backoff is unchanged. So is the scenario.
With the fix, 3 of 16 runs still failed beside the loops at normal priority. Side by side, 3 of 8 failed with it and 2 of 8 without, so it does not make the scenario reliable on starved cores.

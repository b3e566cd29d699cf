# A client whose owner refused tokens took matches without a pause

**Found by** an independent tester of clocks.

**Symptom.** The owner's clock was two days off, so it refused every token. With `standby = false` one client took 712 to 2,074 matches in its resume window (4 of 4 runs; 1,457 with 0.3.2), each with a DTLS handshake and a TLS connection to the bridge.
With the standby it took 44 in 80 s, and its stream survived. With a clock 12 h off it took 1 or 2. The bridge stayed ready and logged nothing.

**Cause.** `delayRetry` neither counts nor delays an urgent match that ends before its relay has named a bridge, and leaves that to `needsReplacement`. That paces only a silent match, and a relay closes this one at once.

**Fix.** An urgent match that its relay closes within 1 s of the answer has a backoff of its own, from the second on. The resume window clamps it as any other.
The tester's script now counts 86 matches in 80 s, in one run. The client asks for both kinds of carrier, and the delays shrink to 0.25 s at the end of the window.

**Wrong guess.** The first version counted only matches that ended before their relay had named a bridge, and whose fault had no timeout yet. It passed the test, and the script still took 325 matches.

With the backoff only inside the resume window it took 91 and 107.

**Not tried.** Having a bridge that refuses most tokens report itself impaired.

**Test.** `TestResumeBacksOffFromMatchesThatEndAtOnce`.

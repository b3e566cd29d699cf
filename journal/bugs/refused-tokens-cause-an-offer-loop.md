# Open: a client whose owner refuses tokens takes matches without a pause

**Found by** an independent tester of clocks.

**Symptom.** The owner's clock was two days off, so it refused every token. With `standby = false` one client took 712 to 2,074 matches in its resume window (4 of 4 runs; 1,457 with 0.3.2), each with a DTLS handshake and a TLS connection to the bridge.
With the standby it took 44 in 80 s, and its stream survived. With a clock 12 h off it took 1 or 2. The bridge stayed ready and logged nothing.

**Cause.** `delayRetry` neither counts nor delays an urgent match that ends before its relay has named a bridge, and leaves that to `needsReplacement`. That paces only a silent match, and a relay closes this one at once.

**Not tried.** Count a match that ends before its first-dial timeout, with a backoff that the resume window clamps. Have a bridge that refuses most tokens report itself impaired.

**Test.** `TestResumeBacksOffFromMatchesThatEndAtOnce` is expected to fail.

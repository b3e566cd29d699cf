# A relay loss during a drain closed the only usable session

**Found by** an independent test of the session layer.

**Symptom.** While the only bridge drained, a client without a stream lost its relay, closed its session, and could not create another for the rest of
the drain.

**Cause.** A draining session was kept only while it had a healthy path or a stream.

**Fix.** The newest draining session that has worked stays until its successor has worked, or its own resume window ends.

**Test.** `TestDrainingSessionWithoutStreamsOutlastsItsRelay`.

# A bridge short of memory reset an idle stream when it sent again

**Found by** an independent test of the core.

**Symptom.** A stream was idle for five minutes, in a session above its share of half-full buffers. If the first packet of its next message was lost, it could be reset
within a second: 7 of 300 streams at 5% loss.

**Cause.** Only in-order data restarted the time without progress. Data behind a gap made the stream hold memory with a time that was five minutes old.

**Fix.** The time restarts whenever a stream begins to hold memory. Further data behind the gap does not restart it. The sending direction already did this.

**Test.** `TestIdleStreamSurvivesTheLossOfItsNextPacket`.

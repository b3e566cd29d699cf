# `Drain` confirmed bytes that the exit had discarded

**Found by** a code review, and confirmed by an independent test of the session.

**Symptom.** At 10% loss, `Drain` returned nil for 17 to 21 of 100 messages written after the destination's abort.

**Cause.** Acknowledgements cover packets, also those with data of a finished stream, and one can overtake a lost RESET. The exit also kept acknowledging while
it delivered an aborted destination's last bytes.

**Fix.** Until its RESET is acknowledged, an endpoint acknowledges no packet that holds the first byte that it lacks. Refusing all of the stream's packets would look like
an outage of the path, and a RESET beside each acknowledgement does not fit for many streams. A new flag of WINDOW stops the peer's writes while the other direction is delivered.

**Cost.** One packet counts as lost for each reset of a stream that was receiving. Older peers ignore the flag, and block until the RESET.

**Test.** `TestDrainFailsForBytesThatThePeerDiscarded`, `TestCloseReadUnblocksThePeersWriteAndKeepsTheOtherDirection`.

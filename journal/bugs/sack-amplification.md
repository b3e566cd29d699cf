# One byte from a relay drew 552 SACKs

**Found by** a code review.

**Symptom.** 100 fragments of one byte made a client send 54,641 SACKs, over 1 MB. A hostile relay could fill a user's uplink and data allowance at no
cost.

**Cause.** A run of optimistic SACKs was sized by TSNs, which the relay chooses.

**Fix.** Each SACK of a run spends 20 of the bytes that the relay has sent, after a first run of 92. A browser's full window pays for that several
times: `BenchmarkLabFlows` with Chromium delivered the same share within 0.02 in ten cases.

**Test.** `TestTinyFragmentsCauseNoRepeatedRunsOfSACKs`.

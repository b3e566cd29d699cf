# Repeated pauses broke sessions whose paths worked

**Found by** an independent tester of the core.

**Symptom.** A bridge that ran for 0.3 s of every 3 s ended all sessions with a round trip of 430 ms after 65 s: 16 of 16 streams.

**Cause.** Each pause voids the confirmation that the previous one asked for, so none counted when pauses were less than a round trip apart.

**Fix.** An acknowledged CONFIRM restarts the window from its send time, which input that waited through a pause cannot falsify. It does not while larger packets are missing.

**Open.** Such an endpoint still sends no stream data until a confirmation completes between two pauses. Sending on a confirmation that is seconds old was not tried.
`TestDownloadContinuesBetweenPausesLessThanARoundTripApart` is expected to fail. If connectivity is lost meanwhile, a client can report it late: after up to 67.6 s in a tester's runs.

**Wrong guess.** That only acknowledgements of voided frames matter. One that is read before the pause is noticed still looks current, and is voided afterwards.

**Test.** `TestPausesLessThanARoundTripApartBreakOnlyASessionWithoutAPath`.

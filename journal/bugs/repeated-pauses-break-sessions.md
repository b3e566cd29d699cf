# Repeated pauses broke sessions whose paths worked

**Found by** an independent test of the core.

**Symptom.** A bridge that ran for 0.3 s of every 3 s ended all sessions with a round trip of 430 ms after 65 s: 16 of 16 streams.

**Cause.** Each pause voids the confirmation that the previous one asked for, so none counted when pauses were less than a round trip apart.

**Fix.** An acknowledged CONFIRM restarts the window from its send time, which input that waited through a pause cannot falsify. It does not while larger packets are missing.

**Second fault.** Such an endpoint still sent no stream data until a confirmation completed between two pauses. A voided confirmation now allows data for as long as
the endpoint's grace, which is at most 4.5 s from its send time. Each endpoint therefore still has its whole 60 s after that data.

**Limit.** Longer pauses stop the data. A session must last 60 s beyond its last byte, and must report a break within 65 s of an outage that may have begun just after the last
acknowledged packet was sent. No rule meets both once that packet is 5 s old. If connectivity is lost meanwhile, a paused client can report it late: after up to 67.6 s.

**Rejected.** We tried sending on an older confirmation. With one of up to 25 s, sessions broke 42 s after their last byte, against P1. With one of up to 4.5 s, stalls fell from 642 to 31
of 2,560 simulated sessions, and breaks within 60 s of a cut from 197 to 157. But breaks on working paths rose from 4 to 5, and those within 58 s of the last byte from 159 to 193.
That variant used a fixed age, although the grace can be shorter.

**Wrong guess.** That only acknowledgements of voided frames matter. One that is read before the pause is noticed still looks current, and is voided afterwards.

**Test.** `TestPausesLessThanARoundTripApartBreakOnlyASessionWithoutAPath`, `TestDownloadContinuesBetweenPausesLessThanARoundTripApart` and `TestSessionSurvivesTheResumeWindowAfterDataSentBetweenPauses`.

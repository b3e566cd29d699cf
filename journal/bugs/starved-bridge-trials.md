# Clients tried more relays against a starved bridge

**Found by** CI.

**Symptom.** `client-starved-bridge` once took 58 matches, with a limit of 56.

**Cause.** A bridge that is only just short of CPU reported its overload 2 to 35 s after the fault, or never. Meanwhile each client ran one trial and then another. The first had already shown the cause: its relays needed about 2 s to reach the bridge, and not 0.2 s.

**Fix.** If two matches of a trial wait a second for the bridge, the client asks for no further match for 30 s. Spares and resumes are not affected. Blocking only new trials left the replacement of the waiting matches, and was not enough.

| Build, 18 runs each, 6 at once on a busy host | Failures | Matches: median, most |
|---|---|---|
| Before | 0 | 25.5, 45 |
| No new trial | 0 | 24.5, 47 |
| No further match | 0 | 27, 40 |

The failure was not reproduced, so these runs do not show a gain. The policy's simulation does: 4 matches instead of 6.

**Cost.** A transfer whose two new relays are both late gets no more for 30 s.

**Test.** `TestTrialThatTheBridgeAnswersLateIsNotRepeated`.

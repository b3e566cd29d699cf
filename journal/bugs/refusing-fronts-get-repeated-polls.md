# Fronts that refused a resume got six times the requests

**Found by** an independent tester of [the fix for long hints](front-hint-outlasts-resume-window.md), which caused it. No release has it.

**Symptom.** Six clients with five fronts lost their relays. These are the standby requests of one client in the next 60 s, from one run each.

| The fronts | 0.4.0 | With the bug | Now |
|---|---|---|---|
| Have spent their volume | 46 | 281 | 75 |
| Answer 404 | 68 | 733 | 216 |

**Cause.** That fix counted attempts. An attempt of a session without a relay sends five requests to each front before any response, so that a resume takes one round trip.

**Fix.** A front that has refused such a session within a minute, or has sent it an error page, gets one request at a time until it accepts.

**Rejected.** One request for every new carrier, or after the refusal of a precaution: an ordinary resume would take a round trip more.

**Cost.** The resume after a refusal can take a round trip more. The remaining requests beyond those of 0.4.0 are the attempts that save the session.

**Test.** `TestFrontThatHasRejectedAResumeGetsOneRequestForTheNext`.

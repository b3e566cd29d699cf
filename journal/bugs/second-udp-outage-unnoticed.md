# A relay did not notice its second loss of UDP

**Found by** an independent test of the relay.

**Symptom.** The only relay, a Chromium page, lost UDP for 45 s, and 25 s later for 52 s. One to three of four chats broke in 4 of 4 runs.

**Cause.** The first outage used up the retest after a failed match. The relay went on answering, and matches without candidates held its slots past the resume window.

**Fix.** A match that is overdue after an answer without candidates starts a measurement, at most once a minute. In 3 of 3 runs the page noticed both outages and no chat broke.
A relay with a public address always has a candidate, so this does not apply to it.

**Failed attempt.** The first fix measured as soon as the answer existed. With a prober that takes no time, the relay could pause before it had sent the poll with that answer, and
`TestCandidatesInTestRangesAreDroppedOnTheInternet` failed in 27 of 100 runs with the race detector. The guess that a further poll hid the answer was wrong.
The tests that read the last poll now pass 100 of 100 such runs, unchanged.

**Cost.** A relay that often loses STUN responses measures more often.

**Test.** `TestAnswerWithoutCandidatesStartsARetest` and `TestFailingClientsCauseABoundedNumberOfRetests`.

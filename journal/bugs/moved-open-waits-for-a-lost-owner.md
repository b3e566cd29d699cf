# A connection that had moved once waited a minute for a lost bridge

**Found by** independent testers of the core and of the connectors.

**Symptom.** Bridge A pauses, so a pending open moves to B. A resumes, and B freezes while its dial is pending. The open waited 64 to 71 s (4 of 4 runs), and a new connection took 3 s. The promise is 10 s.

**Cause.** To prevent [a third dial](moved-open-dials-twice.md), an open never returned to a session that may have dialed it. It waited until B's session broke.
A second cause showed once that was fixed: only the session for new streams was ever found lost. An open in another one ignored the front's report, and waited 8 s for its idle path to become suspect.

**Fix.** An open leaves its unanswered stream in each session until it has a result. If it returns, it takes that stream, so the owner dials once and the answer is usually there already.
A failed dial is repeated. One that is still unanswered 6 s later, although the owner's relay is prompt, is cancelled and repeated: it has reached no destination, and its SYNs may be 8 s apart.
Every session with a waiting open can now be found lost.

The testers' script now opens after 2.1, 2.4 and 2.2 s, as fast as a new connection.

**Rejected.**

- A return after a fixed silence. It must exceed the pauses that should cause no third dial (8 s in the test), and leave time for the detection within the 10 s. Without a standby nothing fits.
- Taking whichever answer comes first. A slow owner that wins by a moment would then keep the connection.

**Cost.** The first owner's connection stays open until the open ends, instead of being reset as soon as that owner answers again.
If the repetition after 6 s crosses the owner's answer, the destination sees a third, empty connection.

**Tests.** `TestMovedOpenLeavesASecondOwnerThatIsLost`, `TestOpenThatReturnsTakesTheAnswerOfItsEarlierDial`.
`TestOpenThatReturnsToASessionIsNotDialedThereAgain` has the faults and the limits of `TestOpenNeverReturnsToASessionThatMayHaveDialedIt`, and expects the connection from the first owner.

## One open of 13.6 s

In one run of the promise check, one open of 2,478 took 13.6 s after a bridge's loss. Two repeats did not show it. Its cause is not known, so it has no test.
